# One coordinator that refused an announcement stopped a daemon

**How it showed.** Found by reading, and then shown by the test: the daemon exited though two coordinators of three were honest.

**Cause.** Any refusal of an announcement ended the daemon, and the first answer was believed.

**Fix.** A refused announcement is put to a majority. If its serial is wrong, which one coordinator gave, the daemon
reads it again elsewhere.

**Cost.** A refusal takes a call to a majority.

**Test.** `a_refused_announcement`
