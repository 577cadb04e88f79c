# A command could crash as it exited

**How we knew.** In one run of the tests on a very busy machine, `coppice prover status` ended with a segmentation fault. The kernel's log put the fault on the main thread,
in code of glibc that we read as `pthread_detach`.

**The cause.** That function reads the thread's memory once more after it has marked the thread detached. A thread that ends just then has freed that memory (glibc's bug 19951).
Tokio's `shutdown_background` tells all its threads to end, and then detaches them.

**The fix.** Another thread drops the runtime, which joins the threads. No test shows it, since we saw it once in many thousands of commands.
