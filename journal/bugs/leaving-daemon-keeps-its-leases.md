# A daemon that had to leave lost bonds that it could have saved

**How it showed.** A daemon got two signals 2 s after it claimed a job of 29 s. It left, and lost a bond of 29,075, though a give-back was still free.

**Cause.** The second signal dropped the daemon, as a crash does.

| option | why not |
|---|---|
| Give back at the first signal | Every ordinary restart would lose its work in hand, and add a miss to the prover's record |
| Give everything back at the second | A late give-back costs the bond, which a quick restart could still save |
| **Give back at the second signal what is still free** | |

**Cost.** The second signal can take 5 s when no coordinator answers.

**Test.** `an_interrupted_daemon_gives_a_job_back_only_while_that_is_free`
