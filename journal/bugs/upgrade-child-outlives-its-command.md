# A killed `coordinator upgrade` left a child that could still consent

**Found by** continuous integration, in two runs of two. The same code had passed by hand.

**How it showed.** The upgrade case `lone-from-first` kills the command, and later restores the node from its founding. The node was shown proof of
two changes by a client that nobody had started, and rightly waited for good.

**Cause.** On a network of 0.1 the command runs release 0.2.1's as a child. It ended that child at SIGTERM and SIGINT, which an independent model had asked for, but could not at SIGKILL.
Whether the orphan still ran at the restore depended on the moment of its next retry.

**Fix.** There is no child. The command becomes release 0.2.1's, and [the mend that needed a parent](rollback-to-the-first-release.md) is in that release.

**Tried first.** The variable with which a drill's processes die with their parent. The child's own child, the trial hand-over, inherited it and exited at once.

**Test.** `lone` now demands that the command's error stream closes after the kill. `.ci/run` also printed another step's log after the failure, and so hid it. What failed now comes last.
