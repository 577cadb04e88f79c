# Keeping a GPU busy

One H200 beside 16 cores, and one run of each. The trial is [the earlier one](gpu-build.md).

## The problem

Through a network, one H200 took 6.6 s for a leaf of 157 transactions and a merge. Their kernels take 2.7 s, and the GPU was idle for a third of the time.
With no network and four processes, OpenVM's own prover took 5.8 s. The aim is 3.3 s. At 25.6 leaves a second, 6.6 s are 170 GPUs, and 3.3 s would be 85.

## A leaf is executed once

The backend executed each leaf before the claim, again before its proof, and OpenVM does so once more as it makes the traces. The second is gone: the backend remembers what has passed.

One execution of that leaf, on one core of an EPYC, took 4.1 s:

| pass | | is for |
|---|--:|---|
| Counting cells | 0.3 s | stopping a program that never ends |
| Cutting segments | 0.35 s | the cycles, and the memory of the proof |
| Recording, as the prover does | 2.5 s | what only the prover refuses, such as a store that is not aligned |
| Setting up and freeing | 0.9 s | |

So this saves about 4 s of one core and of one slot for each leaf. On the trial's network a leaf and a merge held a slot for 40 s, so it gains a tenth at most. That is derived: it was not timed by itself on a GPU.

| also considered | |
|---|---|
| Give the prover the segments of the first execution | It saves 0.35 s, and a GPU cuts other segments than the CPU that judges |
| Give it the records | They are gigabytes, in another layout on a GPU |
| Leave out the recording before the claim | A program could then pass, and fail on the GPU, where it cannot be blamed |
| Huge pages for the allocator (`_RJEM_MALLOC_CONF=thp:always`) | The execution's system time fell from 1.9 s to 0.8 s, in one run on a busy host. Not adopted, since the limits on a hostile program count resident memory |
| An allocator that never returns memory | 1.9 s, as before |

## Processes or threads

A GPU runs one process at a time. A merge is 52,000 small launches with waits between, and four processes took 2.0 s for each, against 2.1 s for one. So processes cannot reach the aim.
Threads can run side by side, but the trial's four took 1.8 s for a merge and 4.2 s for a leaf. OpenVM's source suggests why:

- Each STARK proof makes a new stream, and the pool of GPU memory joins free regions only within a stream. It then maps pages of 2 MiB anew, under one lock for all threads.
- Streams share eight hardware queues.
- Every copy is from or to pageable memory, and may hold the driver's lock while it waits for kernels.
- One job's short parallel steps wait in Rayon's common pool, behind another's curve tables. Every wait for the GPU spins on a core.

Six threads with one copy of the keys, no network, and six jobs for each figure. Each row adds to the one above:

| seconds of the machine for each | merge | leaf | kept |
|---|--:|--:|---|
| One job at a time | 1.97 | 5.55 | |
| Six threads | 1.53 | | yes |
| CUDA's own pool, which keeps its memory, and 32 queues | 1.12 | | yes |
| Waiting for the stream before each copy | 1.15 | | no |
| Copying through pinned buffers instead, by wrapping `cudaMemcpyAsync` | 1.09 | 2.72 | no: a wrong guess, and unsafe code for 3% |
| A Rayon pool for each job, waits that yield, and huge pages | 0.98 | 2.61 | all but the huge pages |

Changes in one row were not timed apart. With the last row, six threads that mixed leaves and merges took **2.89 s for a pair**, with the GPU busy for 79% of the time, and 27 s of CPU.
That is less than the two columns' sum: six leaves that start together all make traces on the CPU, and then all want the GPU.

So one process proves, with a *lane* for each job. Each job's own runner only executes, under the limits on a hostile program. The price is that one crash costs every job its progress.
That process cannot be killed for a cancel, so the backend has its own loop over the segments, which looks for a cancel between steps.

## Through a network

Five coordinators on the same 16 cores, one batch of 32 leaves, and spans. The programs were not yet loaded.

| | for each leaf | GPU busy | GPU memory |
|---|--:|--:|--:|
| The trial: 64 leaves, six processes, no spans | 6.6 s | 64% | 100 GiB |
| 7 slots on 7 lanes | stopped by our own time limit, with 24 leaves proved after 87 s | 51% | 104 GiB |
| 12 slots on 6 lanes | **4.37 s**, and 41 s of CPU | 58% | 83 GiB |

That is 112 GPUs for 25.6 leaves a second, where the trial needed 170. The aim is missed. A leaf takes 19 s of CPU to prove, most of it for the curve tables, and 4 s to execute. The log of the first run shows the rest:
a span executes its whole row before it proves any, so its leaves move in step, and its slots are idle while its top is merged. The batch's start and its last merges leave the GPU idle too.
More slots than lanes seem to gain little, so they are equal. Try next: a second batch in flight, spans whose leaves start as each is executed, and curve tables that are filled on the GPU.

A runner had a seventh of the cores at first, and so took 17 s for the sample's key at each start. Each now has up to 16 threads.

The H200 was taken away before the final build ran. That build differs from the measured one in its threads, in its seven slots, and in setting its tuning itself.

NVIDIA's MPS would let processes run side by side with no new code. It was not chosen: to kill one of its clients during a kernel can spoil the others, and a kill was how a runner was cancelled.

The trial found that segments of 4 GiB make a leaf a third slower, and that 40 GiB gain nothing over 15. That stands.

## Huge pages, after all

They were left out because the limits on a hostile program count resident memory. But those limits are on the runners that execute, and no limit on the process that proves blames a program. So that process alone now has them.
The pinned copies stay out. **No card could be had to measure this,** so 4.37 s and 112 GPUs stand.

That figure is of one batch, with its cold start and its last merges, during which a busy fleet's card has other work. `on-gpu FOLDER 2` now keeps two batches in flight. Run it first, with 7 slots and with 14 on the seven lanes.

The experiments, with their variables, are commit `db81a571`.

## The curve tables, without a card

Seven more requests for the H200 were refused, over an hour. So nothing here ran on a card, and 4.37 s and 112 GPUs still stand.

A leaf's 19 s of CPU are mostly OpenVM's filling of the curve's rows. We had meant to move that to the GPU. Its source shows cheaper causes:

| OpenVM | instead |
|---|---|
| Computes each row's slope twice, each time by Euclid's algorithm on integers in the heap | One inversion for 512 rows, by Montgomery's trick |
| Makes a table of ranges, of 1 MiB, for each row of padding | One row, copied |
| Has all threads count ranges in one table, with hundreds of atomic additions for a row | A table for each 512 rows |
| Turns rows into columns on the CPU, with a stride of a whole row | OpenVM's own kernel for that |

A test finds the same cells and the same lookups as OpenVM's. One thread of a busy EPYC, 20,000 rows, and three runs of each in turn:

| microseconds for a row | OpenVM | the first three changes, not timed apart |
|---|--:|--:|
| Adding two points | 97 to 110 | 41 to 46 |
| Doubling one | 102 to 124 | 39 to 44 |

One thread shows nothing of the contention. What is left is OpenVM's carries, on vectors in the heap.

The execution before a claim records with the CPU's VM, whose records are whole rows: of 5.5 s of CPU for each of 32 leaves, a third was the system's. The GPU's VM keeps dense records, and needs no kernel for them. That was not timed, since such a program does not start without a card.

Both are commit `7aee053c`, and **both were taken out again.** Their code for the GPU has only been compiled, and a mistake there would stop every leaf with a signature.
With a card, pick that commit and compare `on-gpu FOLDER 2`, and then `on-gpu FOLDER 2 --slots 14`: a span holds its slots while its top is merged, and further slots would fill those lanes.

A trap: `build-cuda --test=proofs` also links `coppice-openvm` again, with CUDA's shared runtime. Name `--bin=coppice-openvm` after it.
