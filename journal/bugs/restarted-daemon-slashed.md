# A daemon that was restarted at once lost leases that it had time for

**How it showed.** It lost 6 of 8 (`restarted_daemon.py`).

**Cause.** Its leases came while the backend was starting, so each first try failed. Second tries ran one at a time.

**Fix.** A lease from an earlier run waits until the backend is fit. A second try waits for its turn for a quarter of
its lease at most, which also helps when a backend crashes with many slots busy.

**Cost.** A job that kills the backend can fail a neighbour twice, if their turns take that long.

**Test.** `a_restarted_daemon_spends_no_try_while_its_backend_starts`
