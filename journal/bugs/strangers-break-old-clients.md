# Other accounts broke the clients of release 0.1.0

**Found by** an independent model, testing the clients.

**How it showed.** After a stranger had registered a rollup of depth 9, `batch submit FILE` of 0.1.0 said that no majority was running.
A daemon of 0.1.0 could not restart while another machine of its farm had a job of such a tree, and was slashed. The audit of 0.1.0 called a program's fee theft.

**Cause.** Release 0.1.0 drops a whole answer for one depth over 8, and objects to each entry whose reason it does not know. Nodes showed every client the same.

**Fix.** A node recognises that release. Its lists of rollups, assignments and batches at risk leave out the deep trees. Other records that it would misread
are refused, with the advice to upgrade. That includes fees and slashes under amended rules, and forgeries of an added proof system, of which its audit also accused the network.

| a way to tell the releases apart | verdict |
|---|---|
| None: give everybody a depth of at most 8, and the true one in a new field | Clients of 0.2.0 would read a false depth |
| The user agent | Both releases send `tonic/0.14.11` |
| The lack of the header `coppice-era` | Release 0.2.0 sends none until it has confirmed an era, and nor do Python clients. Their lists would be incomplete |
| **The windows with which it opens HTTP/2** | Chosen. They are 4 and 16 MiB in 0.1, and 16 and 32 MiB since. If a proxy hides them, the client gets everything, as before |

**Why that audit cannot pass.** It lets a balance burn only the registration fee, the order fee, or a fee that follows a batch's. A program's fee is none of those, so only a false ledger would pass.

**Wrong guesses.** To leave out only the deep rollups would make an operator's other rollup seem its only one, and `batch submit FILE` would pay for a batch there.
To refuse every page with a program's fee would break `ledger list`, which reads unknown reasons well.

**Cost.** Release 0.1.0 sees incomplete lists. Each page of rollups for it reads all rollups, and its connection pays for that.
Another program that opens HTTP/2 with just the same six numbers is taken for it.

**Release 0.2.0** needs nothing of the kind. Since then the schema has only gained fields, and the audit's rules are the same.

**Test.** The case `strangers` of `cargo xtask upgrade`, with the real programs of all three releases. The case and the fix went [with the support for those clients](../one-predecessor.md).
