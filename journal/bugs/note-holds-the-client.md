# A note of the members held up a whole client for 5 s

**Found by** reading [the fix for a stalled cache](stalled-cache-idles-daemon.md).

**Cause.** The client waited for its note on a thread of the runtime, under the lock that every call takes. On a stalled disk no heartbeat or delivery left meanwhile.

**Fix.** It confirms the chain, lets go of the lock, and then awaits the write. Only the call that learnt the news waits.

**Cost.** Other calls can be answered before the note is on the disk. Notes are still read on the caller's thread.

**Test.** `a_note_on_a_stalled_disk_holds_up_no_other_task`. It does not compile against the old function, so it was not seen to fail.
