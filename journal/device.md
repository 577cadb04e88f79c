# The daemon owns its device

## The problem

Release 0.3.0 had four owners of a backend's failures: a second try, a policy for self-tests, a circuit breaker, and a rule that blamed a lone job.
Each guessed from times and from batches, and none knew how many jobs the backend was running. Backends that played a graphics card showed the result:

| the card | 0.3.0 |
|---|---|
| leaks after three proofs | was restarted once in a batch, and then failed 275 to 385 jobs. The sound batch was late, and shown as failing |
| is spoilt once, under a zkVM | was never restarted. Its daemon objected to a sound leaf |
| takes 1 s to stop a cancelled job | got the next job meanwhile, on one slot. Three daemons lost 3 to 5 bonds in 150 s |
| has room for one job, and two slots | lost 10 to 15 bonds in four minutes, and its owner was advised to add slots |
| queues eight jobs | lost 6 and 18 bonds in five minutes |

## The decision

One `Device` gives out turns. A turn belongs to the thread that waits for the backend, so a slot is busy until the backend has answered. Every failure goes to the device,
which rules out crowding, then the process, then the hardware, and only then blames the job. [The manual](../docs/backends.md#a-provers-device) has the rules.
[Several GPUs](several-gpus.md) came later.

| option | why not |
|---|---|
| Test the backend after each failure | A test proves a leaf and a merge. On a card that leaks after three proofs it uses two of them. The failed job is the better test of a new process |
| Restart at once | It fails the other jobs, and any operator could do that at will. So the device drains first, and a proof from a neighbour calls the restart off |
| Bound restarts by batch | That was the bug. They are bounded by time, and only while they mend nothing |
| Lower the slots at each failure beside other jobs | A batch of bad leaves would take every machine down to one slot, and so would a leak. The job must pass beside fewer, or two processes must fail alike |
| Always give back while that is free | It is best for the bond, but each such report is a vote that the job is bad. Two leaking daemons would outvote a sound job. So only a job that is larger than any proved goes back at once |
| Never give back while a remedy is left | A machine that is too small for a job would lose the free give-back, and then the bond |
| Let a lease go ahead of a self-test when it is short of time | It took four moments on the lease clock. With time to make good, a lease can simply wait |

Two wrong guesses. A failed raise first took a quarter off too, so the limit swung between 3 and 5 on a card with room for 4, and its waits never grew. It is now undone.
And one process that failed with more jobs than it had ever proved at once seemed evidence enough of crowding. But a new daemon's first pair of jobs is such a case.
One crash then ran their second tries in turn, and the later one missed its lease (`no_second_try_waits_for_its_turn_until_it_is_too_late`).

## Making good

A late give-back no longer bars the proof, so the daemon reports at once and proves again later.

| option | why not |
|---|---|
| Keep the job, and retry until the time is over | A job that nobody can prove would hold a slot for five minutes, and its panel would wait as long for each report |
| Retry blindly, with backoff | It multiplies what a bad batch costs by about eight |
| **Retry when another machine has proved the job, or once at the last chance** | The bond of a lease that was given back is at stake only then |

A try is cut at the expiry if it has had four fifths of the lease, since a stuck backend looks just like a slow job. Its progress is lost. Without the cut the job's leases would not grow,
and the backend would not be restarted. Those four fifths are counted in ticks, so a machine that wakes from a pause finishes its proof.

The market counts no slot for an owed lease, so the daemon announces fewer meanwhile. Otherwise each offer would lapse, and be a miss.

## What it costs

- A sound-looking job that nobody can prove is tried three or four times before its first report, once in each batch, and costs a restart and a self-test.
- A restart waits for the longest job in hand, and no other job starts meanwhile.
- A lease waits for a self-test, and may lose its reward by that.
- A card that breaks for good now loses the bonds of jobs that it could have given back for free in their first moments.
- Calls to a worker fail after 5 s of silence, long uploads too. On a line so full that no pulse passes, such an upload starts again at the coordinator.

## A device that queues

The outside case for a queue showed no failure to learn from: eight jobs took 24 s in all, in leases of 18 s, and most were proved. The daemon then took 15 s for their usual time,
and passed on every offer, until its reliability was 3%. So a proved job that took twice its usual time beside others, and over half of its lease, halves the slots. Its time is not taken for a guide.

The case for a stuck backend found a race. Where a lease has no time to make good, its last moment and the cut at its expiry coincide, and only the cut told the device. Now both do.

## Results

Each is one run of a case in `testing/outside/cases`, with a debug build on four cores of a busy machine.

| `bad_device` | jobs won in the second minute | failed tries in all | bonds lost |
|---|--:|--:|--:|
| `leaks` | 19 | 12 | 0 |
| `sticks` | 18 | 0 | 0 |
| `lingers` | 27 | 0 | 0 |
| `crowded` | 28 | 3 | 0 |
| `queued` | 21 | 0 | 0 |

Release 0.3.0 lost 10, 2, 3, 7 and 11 bonds in those five cases, and one in each of `mishaps pause`, `restart`, `new_disk`, `cut` and `backend`. This release loses none.
`mishaps workers` held on 0.3.0 too, since its lease was long enough.

In `fleet_cut`, a third of 120 daemons are cut off for 45 s. 26 leases expired with either release. Release 0.3.0 lost all 26 bonds, and this one none.

## The exact bounds

These add to [the manual](../docs/backends.md#a-provers-device), as of release 0.4.0.

Some jobs go back sooner, and the backend is mended afterwards:

- One that is larger than any the backend has proved, if it fails alone on a new process while its give-back is free. It may be too large for this machine.
- One that is `rejected`, from whichever coordinator its inputs come.
- One that has run for four fifths of its lease's length, when that lease expires. The backend may be stuck.
  A later try to make it good has the lease's length, which doubles each time that it is not enough.

Any operator can submit jobs that fail, so what they cost is bounded. A batch starts one self-test at most, and its jobs get one try each from then on.
After a restart that mends no job, the next waits for 10 s, which doubles up to 10 minutes. Only a job that another machine has proved overrides that wait.
Meanwhile a job that fails twice gets the self-test in place of a new process.
A backend that has never proved a leaf, or a merge, takes no offers for 10 s once those of two batches have failed. Each further batch doubles that, up to 10 minutes.

## The steps in full

As of release 0.4.0. [Backends](../docs/backends.md#a-provers-device) has the outline.

The daemon decides which jobs run, oldest first. A job keeps its slot until the backend has answered it, even after a cancel.
When a job fails, the daemon rules out one cause after another, and gives the job back only if none is left:

| cause | remedy |
|---|---|
| Other jobs took its room | It is tried beside half as many. If that helps, or two processes in a row have failed with so many at once, the daemon uses a quarter fewer slots, and logs that. It tries more again after 30 s. Each raise that fails doubles that wait, up to 30 minutes |
| The process has leaked, or is spoilt | It is restarted as soon as its other jobs have ended, unless one of them is proved |
| The device is broken | If the job fails alone on a new process too, the backend must pass a *self-test*. It is restarted until it does, with pauses of up to 10 s. The daemon claims nothing meanwhile, and keeps its leases |

A device may also queue its jobs. So if one takes twice its usual time beside others, and over half of its lease, the slots are halved, and recover in the same way.

The self-test proves and checks the latest leaf and the latest merge whose proofs passed, or a made-up leaf. A zkVM executes its sample instead of that leaf.
It also runs at the start, and after the program has died with no job or ignored a cancel.

A job goes back sooner if it is `rejected`, seems too large for the machine, or seems stuck. Any operator can submit jobs that fail, so a batch starts one self-test at most, and restarts that mend nothing come ever less often.

With several GPUs, that holds for each by itself, and besides:

| | |
|---|---|
| A new job | goes to the GPU that executed it, if that has room, and otherwise to the least busy |
| A job that fails | goes to another GPU, and by choice to one whose last job was proved. If it fails there too, it stays while that GPU rules out its own faults, for a minute at most |
| A GPU that failed a job which another then proves | uses a quarter fewer slots. If it has proved nothing since, it must pass a self-test, and rests for 10 s, which doubles up to 10 minutes. It then gets one job at a time, until it has proved one |
| A GPU that is out or rests | has no slots in what the daemon announces |

A GPU that the driver does not list at the start is not used until the daemon is started again.
