# A backend that was out for a moment idled its daemon for good

**How it showed.** On a starved machine two tests of backends failed, and one hung. The daemon's last line was
`announced slots=1 systems=[]`, though its backend was fit.

**Cause.** The upkeep read the fit systems twice. It watched the first reading for a change, and announced the second.
If the backend was out only for the second, nothing woke the upkeep again.

**Fix.** One reading is both announced and watched.

**Cost.** None.

**Test.** `a_backend_that_was_out_for_a_moment_is_announced_again`, which puts the outage at each of eight readings.
