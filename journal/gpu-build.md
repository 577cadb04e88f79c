# A GPU proves, and only the CPU judges a program

## The problem

On CPUs a merge takes 500 CPU-seconds, and 40,000 transactions would take half an hour. A trial showed that OpenVM's CUDA prover
runs this backend with the same keys. It left three things open: how to build it, how CI sees its code, and whom its failures blame.
Release 0.3.0 reports any error while a leaf is proved as "the zkVM cannot prove it". On a GPU that would be an objection to a sound
leaf whenever the card is full.

## Whom a failure blames

OpenVM unwraps most CUDA errors, and panics in `Drop` when it cannot free a buffer, which aborts. A spoilt card may also just compute a wrong hash.

| option | |
|---|---|
| Match CUDA's words in the error | Misses aborts, a wrong key and a wrong proof. Every miss blames a rollup |
| After a failure, ask the card whether it is well | Finds a lost context, but not a card that was full a moment ago, or a flipped bit |
| Prove the leaf again on the CPU | Right, but takes 2,200 CPU-seconds for a leaf of 12 s |
| Prove the sample in the backend, as a control | The daemon already does that, with bounds on what an operator can make it spend. It would be a second owner |
| **Only what ran on the CPU alone rejects a job** | Chosen. It needs to know nothing about the error |

Words are matched for one thing: a panic that names `OutOfMemory` gets the daemon's words for that cause. A miss there blames nobody.

The program's key was the hard part. The GPU computes it in 1.7 s and the CPU in 20 CPU-seconds, and every cancel loses a runner's programs.
So the GPU's key is believed when it equals the registered one, and the CPU is asked only otherwise. A key to register always comes from the CPU.

**What it costs.** A program that executes but cannot be proved is no longer rejected by a GPU prover. The daemon tries again, restarts the backend, tests it
and gives the job back. None of our hostile programs gets that far. A rollup with a false key costs a GPU prover the CPU's 20 s at each offer, since that answer is not cached.

Cycles are counted by the CPU's VM in both builds. The GPU's engine estimates memory in another way, so it could cut other segments and reject a budget that the operator had measured.

## The build

- The feature alone does not compile: the published crates seek each other's headers by the paths of OpenVM's repository. `build-cuda` supplies them.
- They link `libcudart.so`, which a prover's host need not have. The script has the linker find the static runtime under that name, so the program needs only the driver.
- OpenVM opens the card before `main`. So one program cannot serve both kinds of machine, and the backend's own process holds a context too.
- The trial had a variable for the size of a segment. It is gone: with one size, a card's number of jobs follows from its memory.

Three of the crates' build scripts exit without `nvcc`, so CI could not type-check the feature.

| option | |
|---|---|
| Override the scripts in Cargo's configuration | Needs a `links` key, which only one of the three has |
| Install nvcc in CI | Compiles every kernel, for minutes, and adds a download |
| **A stub for `nvcc` that leaves empty files** | Chosen. It adds 30 CPU-seconds to the lints. It at once found that the dishonest prover's tests named the CPU's builder |

The identity is pinned twice. The backend's own test decodes `keys.bin`, but CI never compiles OpenVM to machine code. So the adapter's test includes the file and the costs.

## Savings taken from the trial

Each program keeps its prover, two hashes of all memory on the CPU are gone, and a merge's two branches run at once. The trial measured them on one H200:

| | the steps of 0.3.0 | these |
|---|--:|--:|
| A leaf of 157 transactions | 7.0 s | 5.5 s |
| A merge | 3.5 s | 2.7 s with its branches in turn, and 2.1 s at once |

The first two were measured only together. On CPUs the third raised a merge's peak memory from 5.9 to 7.2 GiB, too near the guide's 8, so only the GPU build has it.

On three busy cores with AVX2, in one run, the ordinary build now took 174 and 150 CPU-seconds for two leaves of the counter, at 5.2 GiB, and 347 for their merge, at 5.7 GiB.
The steps of 0.3.0 were not timed beside them.

## On a real card

One H200, and one run of each. [The backend's page](../backends/openvm/README.md#on-a-gpu) has the times of single jobs, which are the baseline.
They are about a fifth above the trial's, and so is execution, which uses no GPU. So the host may have been slower; the two programs were not timed side by side.
The networks had five coordinators and the CPU backend, both of 0.3.0, and a daemon of 0.4.0.

| | |
|---|---|
| Eight leaves on four slots, and SIGKILL for the backend after 16 s | It was ready again after 9.2 s, and its three jobs were proved 31 s after the kill. The batch was final after 96 s, and the card busy a quarter of the time |
| Another process left 10 GiB free | The leaf failed as out of memory, with no objection, and the daemon restarted the backend. With the memory back, the same daemon finished the batch |
| The conformance kit | All 34 tests passed. The cancel's took 0.9 s, and the false key's 8.7 s |

The largest leaf took no more of the card than a small one, 16 GiB. The 21 GiB for a job come from the trial's 19, with room for four programs.
The hostile programs, the dishonest prover and a batch long enough to give a throughput have not run on a card.

## What to try next

The trial's profile of that leaf: 1.4 s of execution inside the prover, 1.5 s of traces, 2.0 s of STARK proving, and kernels busy for 1.6 s of it all.

1. The adapter executes a leaf twice before the prover does, for 3.5 s each, on one core, and holds a runner's 21 GiB meanwhile. Remember the first execution. Then execute in processes that hold no part of the card.
2. Each of those executions is three passes. The prover's own metering could take the segments from the first.
3. Keep a spare runner warm, so that a cancel costs no start.
4. A merge is 15 small proofs and 52,000 launches, and gains little from more processes. Try streams in one process, or MPS.

[The next page](gpu-speed.md) has what came of these.
