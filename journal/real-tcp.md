# One block over real TCP

**The question.** A drill on one machine delays bytes in a relay, so no connection has a slow start or a congestion window.
Does `one-block.toml` keep its time on separate machines, with 150 ms in the real network? Which settings do hosts need?

**Method.** Five machines of 8 cores ran the coordinators, and two ran the shares. The scenario lost its `[network]`, and the real network had round trips of 150 ms.
The machines talk through tunnels that use their cores, with packets of up to 60,000 bytes. So slow start costs less than with packets of 1,500 bytes.
On the two busiest connections that we looked at, 3% of the bytes were sent again. Each row is one run of ten batches, on a build with notices. Provers slept.

| hosts' settings | median | p99 | extra work |
|---|--:|--:|--:|
| BBR, and Linux's first buffers: 128 KiB to receive, 16 KiB to send, which grows to 4 MiB | 11.9 s | 17.3 s | 26% |
| **BBR, first buffers of 2 MiB that grow to 32, no slow start after a pause** | 7.7 s | 9.5 s | 0.5% |
| The same with CUBIC | 9.9 s | 10.9 s | 4.4% |

No promise was broken in the first run, and none was reported in the others. Every row misses the scenario's 7.5 s.

**A wrong guess.** We expected slow start after a pause to be the cost. But these hosts already had BBR, which ignores that setting. So the gain of the second row is probably all the buffers'.

**Why a host setting.** A program can set a socket's buffers only up to `net.core.rmem_max` and `wmem_max`, which are 208 KiB on many hosts. It also loses the automatic growth.
So `deploy/sysctl/` has the second row.

**Not tried.** The two buffers one at a time, and packets of 1,500 bytes.

**At the release.** One more run of the second row, at `b326ff67`, with warm connections and races by round trips: a median of 6.5 s, a p99 of 8.7 s, and 2.6% extra work.
No promise was broken, and the 7.5 s is still missed.
