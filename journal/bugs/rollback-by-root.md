# After a rollback that root ran, the node could not read its history

**Found by** an independent model, testing the check of backups. Release 0.4.1 has it, when its own `rollback` is run, and 0.4.0 has not.

**How it showed.** A node with a user of its own crashed while its history was being flushed, and root ran `rollback` on that disk. The node then exited with "Permission denied".

**Cause.** The new check opens the real table, whose workers flush and compact. Their files were root's, with mode 0600.

**Fix.** After the check, what root has made in the data directory goes to the directory's owner. To refuse root would not do, since only root can read the key's password under the shipped units.

**Test.** `root_s_files_go_to_the_directory_s_owner_and_no_link_is_followed`.
