# A node on a thin line never caught up

**Found by** an independent model, testing restores and slow links on real processes.

**How it showed.** A wiped node behind 200 or 400 kbit/s did not serve after 400 s. A plain restart at 1 Mbit/s took 167 s and 20 MB, where 2.3 MB were needed.

**Causes.** Three limits were on total time.

1. An HTTP/2 ping queued behind the data, and its time limit ended the busy connection.
2. An append of up to 1 MiB had 3 s.
3. The leader dropped its log within 40 s. A snapshot that took longer could only be followed by another.

**Fix.**

1. A connection ends when no byte comes, after the same times as before. An end that is getting a long message sends receipts: empty frames that HTTP/2 ignores.
2. Such a transport never just loses a call. So on it an append has a second more for each 4 kB, and a piece of a snapshot has 20 minutes. Slow appends go one at a time.
3. The leader keeps its log while a call to a follower is overdue, until the log has grown by 64 MiB.

| line | before | after, in two runs |
|---|---|---|
| 1 Mbit/s, restarted | 167 s | 25 s and 22 s |
| 400 kbit/s, wiped | not in 400 s | 79 s and 71 s |
| 200 kbit/s, wiped | not in 480 s | 186 s and 187 s |

**Options.** Longer limits would slow recovery from a cut. Smaller messages cannot split one entry. TCP's acknowledgements may come from a proxy.

**Wrong guess.** At first only a read watched for silence. But HTTP/2 may read nothing while a write is stuck, so a cut in a long message was noticed late. Now a stuck write listens too.

**Cost.** The leader's log may be 64 MiB longer. A follower whose disk hangs keeps a long append open for minutes.

**Limits.** The line must carry more than the log's growth and the members' steady calls. Those calls took about 40 kbit/s with three members, and nothing under 200 kbit/s was tried on real processes.
Only the tests below simulate a transport that notices silence. The other simulations lose calls without a sign, and so keep the short limits.

**Tests.** `a_call_lasts_for_minutes_on_a_thin_line_and_for_seconds_after_a_cut`, `a_snapshot_that_takes_minutes_is_followed_by_the_log_and_not_by_another`,
`the_longest_entries_cross_in_under_twice_the_time_that_their_bytes_take`, `a_follower_that_never_gains_on_the_log_does_not_keep_it_for_ever`
