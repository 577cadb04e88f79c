# A checker that was slow to die froze its coordinator

**How it showed.** One proof hung every checker. Each killed process took 150 s to go, and no transfer was
acknowledged meanwhile (`slow_death.py`).

**Cause.** The wait for the killed process held the lock on its line, and the coordinator's checkups read that lock on
a thread of the runtime.

**Fix.** A kill only sends the signal and fails the open calls. The thread that enforces deadlines then waits for the
process, with no lock. The next process starts beside it.

**Cost.** Up to eight dying processes hold their memory at once. Beyond that the backend stays out until one has gone.

**Test.** `a_program_that_is_slow_to_die_holds_up_nobody`
