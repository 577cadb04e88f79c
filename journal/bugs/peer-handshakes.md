# A stranger's handshakes on the peer port slow the whole network

**How it showed.** [A flood of the peer port](../hostile-port.md) took a network from 205 jobs a second to 9. A test showed
which threads did the handshakes.

**Cause.** The peer port took connections and shook hands on the threads that run Raft and the clock.

**Fix.** The port's door has one thread of its own, so strangers get one core at most. A connection that proves to be a
coordinator's is then moved, and so is its socket, which the door's thread would otherwise still have to watch.

**Cost.** One more thread. During a flood, a member's new connection waits behind at most 512 handshakes. The flood's
effect on throughput has not been measured again.

**Test.** `handshakes_are_kept_off_the_log_s_threads_and_hold_up_no_member`
