# A restarted daemon took a live clone's name, and its own lease expired

**How we knew.** An independent model, testing the clients, ran two daemons with one host name and a `/dev/shm` each. The second was killed with 46 s left for a job of 3 s.
It came back under the first one's name, the first moved to a third, and the farm lost 3,000.

**Cause.** "Has leases and no local lock" was taken for "has crashed". And a displaced daemon passed over every name that had slots.

**Fix.** A daemon notes its name in `names/` under its home, and prefers it. With no note, and several names that have leases, it takes one whose lease the market shows as silent or overdue.
A displaced daemon looks for such a name too, so a wrong guess mends itself.

A note alone would fail for a container with no volume, and for clones that share one. Silence alone costs two seconds, and a hint can be lost.

**Cost.** Up to 5 s at a start with no note, or at a change of name, while other names of the host have leases.

**Test.** `a_crashed_daemon_s_lease_is_taken_up_though_a_clone_of_its_host_has_one_too`.
