# Keeping a GPU busy

**Nothing on this page has been timed on a GPU.** None was to be had while it was written. The figures for an H200 are the trial's, from [before](gpu-build.md).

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

So this saves about 4 s of one core and of one slot for each leaf. On the trial's network a leaf and a merge held a slot for 40 s, so expect a tenth at most: 6.0 s, and 154 GPUs. That cannot beat 5.8 s.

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

| suspect | the cure to try |
|---|---|
| Each STARK proof makes a new stream, and the pool of GPU memory joins free regions only within a stream. It then maps pages of 2 MiB anew, under one lock for all threads | `VPMM_PAGE_SIZE=1099511627776` sends every allocation to CUDA's own pool. Raise that pool's release threshold too |
| Streams share eight hardware queues | `CUDA_DEVICE_MAX_CONNECTIONS=32` |
| Every copy is from or to pageable memory, and may hold the driver's lock while it waits for kernels | Wrap `cudaMemcpyAsync` when linking, and stage through pinned buffers |
| One job's short parallel steps wait in Rayon's common pool, behind another's curve tables | A pool for each job. This is done |
| Every wait for the GPU spins on a core | The context's flag to yield |

`--one-process` is the design that these would need. Each job's runner only executes, under the limits on a hostile program. One more process proves, with a thread for each job and one copy of the keys.
It cannot be killed for a cancel, so the backend now has its own loop over the segments, which looks for a cancel between steps. It is tested over the stand-in, and is off until a GPU shows that it is faster:

```sh
COPPICE_ZKVM_ONE_PROCESS=true backends/openvm/tests/on-gpu FOLDER
```

NVIDIA's MPS would let processes run side by side with no new code. It was not chosen: to kill one of its clients during a kernel can spoil the others, and a kill is how a runner is cancelled.

The trial found that segments of 4 GiB make a leaf a third slower, and that 40 GiB gain nothing over 15. That stands.
