# A stalled cache disk kept a daemon from proving

**How we knew.** An independent model, staging other projects' incidents, made syncs on a daemon's disk wait. The daemon let every offer lapse, and nothing named the disk.

**Cause.** The claim waited without a bound for the cache's write. By reading, the session's own loop also listed and deleted files, and a client wrote its note of the members under a lock that every call needs.

**Fix.** The cache reaches its disk through one function, which waits 2 s, logs the folder, and begins nothing more until the late work has ended. A note of the members is waited for 5 s.
A thread of the cache's own was the other option, but a simulation's paused clock does not wait for one.

**Cost.** On a disk that needs over 2 s, a claim goes out before its inputs are safe. A crash just then costs a second download.

**Test.** `a_stalled_disk_holds_nobody_up_and_is_used_again_once_it_answers`.
