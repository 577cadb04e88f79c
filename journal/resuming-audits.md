# Audits resume, and read in bulk

## The problem

`coppice audit` took 39 s for 58,000 entries of a busy `coppice dev`, and under 1 s of that was its own CPU time. It waited for one read after another,
and always began at the first entry. The target was a first audit 20 times as fast. **That is missed:** it is 2 to 4 times as fast.

## The decisions

| question | chosen | rejected, and why |
|---|---|---|
| What is saved? | The whole books, with about a bit for each paid job | Only the balances: a job that is paid again later would pass |
| How is a rollback noticed? | By the ledger's length, its last 100 entries, the members and the amendments. `--full` compares a hash chain over all entries | To read all entries each time: that is a full audit |
| Whose entries? | A majority's, eight pages at once | One coordinator's: a third of the work, but that coordinator could show a false ledger that adds up |

## The numbers

Each release audited its own `coppice dev`, which had run for 20 minutes and was still running: 603 accounts, and 250 to 330 slashes.
The five coordinators, the 600 sleeping provers and the auditor shared four cores of a busy machine. The times are those of `coppice audit --json`.

| | 5f755797 | 27cb6e8c, first audit | 27cb6e8c, resumed at once |
|---|--:|--:|--:|
| One network at a time, 71,000 to 73,000 entries | 23.1, 13.8, 14.6 s | 3.3, 4.4, 4.2, 5.1 s | 0.15, 0.24, 0.19, 0.16 s |
| In turn, with both networks and other work on the cores, 58,000 to 67,000 entries | 31.3, 74.1, 50.1 s | 16.5, 19.1, 20.3 s | 1.6, 1.2, 2.5 s |

The old auditor took 12.3 s on the new network, in one run. So reading pages by one scan gains little unless the auditor asks for several at once.

## A wrong guess

We took the wait for round trips. With those hidden, the audit is bound by the coordinators' CPU time: about 8 s for one audit, since at least three of them
read and check every page. Their profile is flat. More cores should help, but that was not measured. The next step would be to take each page from one coordinator, and only a digest from the others.
That saves their work only if the market keeps a running digest of the ledger.

## A second profile

This is `perf` on a release build of bf43e125: `coppice dev` with its provers and operators paused, 12,198 entries, and four cores of a very busy machine.
One `audit --full` took 0.52 s, as the mean of six. That includes the reads of accounts, batches and slashes.

| side | CPU time for one audit | largest costs |
|---|--:|---|
| Five coordinators, less their idle use | 0.89 s, and 34,000 context switches | On the threads that serve clients: the kernel 37%, mostly to switch threads, and allocation 14% |
| The auditor | 0.19 s | The kernel 30%, and `memmove` 6%. No function of ours has over 2%. These shares are from 7,000 entries, before the pause |

By the code, there is also a limit that more cores do not lift. An entry costs a sixteenth of a call, and one source may make 4,000 calls a second.
So a coordinator gives an auditor 64,000 entries at once, and then 64,000 a second.

**Tried: fewer reads of the table.** Each read is a hand-over to another thread. A search for 32 pages takes seven, since its last two pages are read one by one.
A second short scan makes that four. **No gain in time was shown.** The figures are microseconds of CPU time for each entry, from `read the ledger` in the `storage` benchmark.
The runs alternated, in the test profile, at a load average of over 90. The noise is larger than any gain, so the comparison needs a quiet machine.

| jobs in a log entry | seven reads | four reads |
|--:|---|---|
| 1 | 63, 42, 83, 54, 67 | 54, 62, 40, 104, 65 |
| 20 | 53, 16, 31, 8, 20 | 33, 17, 28, 31, 34 |
