# An operator caps its fee, and a prover sets conditions

## The problem

Once [amendments](amendments.md) can change the price, a signed batch could cost more than its operator had reckoned with. And a prover that found a job
too cheap could only let the offer lapse, which pauses the machine and counts as a miss.

## The decision

A submission may carry `max_fee`, and an announcement a floor and a list of refused rollups. Each travels in an action that release 0.1.0 does not know, so such a
network refuses the request, and never ignores the condition. No alternative was built or timed.

The scheduler must keep a job from the machines that decline it. Three ways were considered:

| way | why or why not |
|---|---|
| The daemon gives the offer back, for nothing | Each refusal delays the job by a round trip, and a staller could do the same to any job |
| An index of idle machines for each set of conditions, as for capabilities | Exact, but every search then costs as much as there are different conditions, and provers choose those |
| **The search that steps over objectors:** the best few machines, and a few by lot | Chosen. Its cost is bounded, and a batch that nobody declines is placed exactly as before |

Three things had to be added to that search.

- The lots came from a generator that moved only when a machine changed. In a quiet fleet the same 32 machines would have been drawn for ever. Now each tick moves it, while jobs wait and some machine has conditions.
- A job waits for a faster machine that is about to come free. That machine may refuse it. With objections the job never waits, but a refusal lasts, and one prover could so have sent a rollup's jobs to slow machines for good. So the job waits only while the slow machine would still finish early in the window.
- A machine whose floor is above every price counts no free slot. Otherwise quotes would rely on it, and it would make every batch one that somebody declines.

## Costs

- If nearly all idle machines decline a batch, its jobs take some ticks to find one that does not. Each tick draws 32.
- A quote counts machines that refuse its rollup, so it is then too hopeful.
