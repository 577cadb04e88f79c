# One signal to a zkVM's runner failed a sound leaf

**Found by** an independent model, testing the connectors to proof systems.

**How it showed.** After one SIGKILL of the runner the daemon objected to the leaf. A SIGABRT from the host counted as invalid input, against the whole account.

**Cause.** The adapter told the host's doing from the program's by the signal, and either can be behind any signal.

**Fix.** A job whose runner dies gets one new runner, at whichever step. Only a second death is reported. A second try in the daemon would have missed the rejections.

**Cost.** A program that crashes the zkVM costs two runners, where it cost one. A runner that the adapter itself kills, for its limits or a cancel, gets no second try.

**Test.** `one_death_of_a_runner_fails_no_job`: three signals at each of three steps.

**A spare runner was considered again, and not built.** A program that takes too much memory costs the next job a new runner, 55 s in [one run](../zkvm-cheaters.md). A spare holds 2.6 GiB for good,
on hosts whose runners die for lack of memory. Its replacement builds keys on the cores that the next job is proving on, so on a busy machine the same time is lost, and then inside a lease.
A leaf now waits for its runner before its claim. And two such programs in a row would use the spare up. This is reasoning, and was not measured.
