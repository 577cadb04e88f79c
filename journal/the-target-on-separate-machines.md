# The target on separate machines

**The question.** [The first run](where-the-time-goes.md) missed: coordinators throttled offers, spans fell apart, and no block was on time. Witnesses, the scheduler and the governor have changed since.
One machine cannot move the 2 GB a second of `half-the-cost.toml`, and the simulator has no cores or disks. Do 140 cores now carry the whole load through an outage of ten minutes, and is a node with an empty disk whole in five minutes afterwards?
