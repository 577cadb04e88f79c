# The client hedges, and does not time out and retry

**Problem.** A dead coordinator refuses connections at once. A frozen or cut-off one says nothing,
and looks exactly like one that is busy. An offer lives for two seconds, so a prover has to get
away from a silent coordinator in well under that, while a 6 MB batch may honestly take ten.

**Options.**

- *Time out, cancel, try the next.* A short limit kills work that was about to finish, and under
  load nothing ever does. A long one loses offers.
- *HTTP/2 pings.* They find a frozen process but not one that has lost its majority, and on a thin
  link a ping queues behind the batch.
- *Hedge:* leave the attempt running, and start another elsewhere. Every request is safe to send
  twice, so this costs only load. **Chosen.**

The danger is that load. So the wait is four times the usual answer (0.5 s to 5 s), it grows with
each copy, and it restarts whenever an upload makes progress. Streams cannot be hedged, so the
coordinator speaks on them every second, and the client leaves after 2.2 s of silence.

## Measured

Three coordinators on loopback, with the link shaped or frozen through `Builder::dialer` in a
throwaway variant of the tests in `crates/coordinator/tests/api`. Debug build, on a 32-core machine
that was busy (load 22 to 37). One run each, except where a range is given.

| event | time to carry on |
|---|---|
| the client's coordinator goes silent: an order | 0.51 s |
| the same: the work stream | 2.34 s |
| it recovers: the stream moves back to it | 20 s |
| the leader is killed: an order, election included (4 runs) | 0.99 to 1.04 s |

| link, for a batch of 6.16 MB | submit to receipt | bytes sent |
|---|---|---|
| loopback | 0.06 s | 6.17 MB |
| 30 ms, 1 Gbit/s | 0.15 s | 6.17 MB |
| 100 ms, 1 Gbit/s | 0.30 s | 6.17 MB |
| 100 ms, 10 Mbit/s | 5.2 s | 6.17 MB |
| 100 ms, 4 Mbit/s | 12.6 s | 6.69 MB |

The shaping is above TCP, so it exercises HTTP/2's windows and leaves out slow start. The last row
hedged near its end, presumably while the final chunks sat in buffers, where progress cannot be seen.

## A wrong guess: that only coordinators are slow

5,000 clients on one thread opened their work streams at the same moment. The thread fell behind,
each client took the delay for its coordinator's, and hedged, which put the thread further behind.

A timer that is noticed late shows that the fault is local. The client now puts its hedge off by
four times that lateness. A budget of hedges for the whole process would also have worked, but it
would slow a real failover for provers that share a process, and tie together clients that a
simulation wants apart.

| release build, load 58 to 160 | connections made | until all were open | resident, per client |
|---|---|---|---|
| before | 15,000 | 6.0 s | 153 kB |
| after (3 runs) | 5,000 to 5,734 | 2.1 to 2.6 s | 75 to 79 kB |
| before, started 50 at a time | 5,000 | 2.3 s | 54 kB |

The test is `a_client_that_is_itself_starved_does_not_blame_its_coordinator`. A client that has not
connected takes 1.7 kB. An idle stream costs a coordinator about 40 kB, and 5,000 of them cost their
clients about a tenth of a core.
