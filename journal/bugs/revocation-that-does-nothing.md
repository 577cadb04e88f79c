# `worker revoke` ended with 0, and the worker stayed in service

**Who found it.** An independent model, testing the operator's tools.

**How it showed.** The node ran as its own user, and root revoked a worker with a umask of 027. The worker stayed linked, and the node logged nothing.
And with the coordinator down, the other members went on serving the name, of which the command said nothing.

**Cause.** The list was made with its caller's owner and umask. A link took an unreadable list for "not revoked", and the failure was logged at `debug`. The command never asked whether anybody had heard.

**Fix.** The list is made with its folder's owner and the mode 0644. Three failed reads in a row end a link, and are logged as an error. The command waits until its coordinator serves without that worker, and warns otherwise.
An existing list keeps its owner, since root must not give away whatever a link in the node's folder leads to.

**Cost.** A coordinator that cannot read its list for 3 s loses its workers until it can.

**While the coordinator is down.** The others keep a silent member's workers listed, since those may have the only copy of a blob, and only that member's key can speak for them.
The command has that key, so it now tells them of the list itself, and they take each revoked name out of their directories.

**What is left.** The other workers of the coordinator that is down hear only from it, so they serve the name until it is back. The command says so.

**Tests.** `no_worker_is_served_while_the_list_of_revoked_workers_is_unreadable`, `the_list_belongs_to_its_folder_s_owner_and_anybody_may_read_it`, `a_revocation_that_no_coordinator_has_heard_of_says_so`, `the_other_members_refuse_a_worker_that_is_revoked_while_its_coordinator_is_down`.
