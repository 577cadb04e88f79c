# Where the time goes at full size

**The question.** `half-the-cost.toml` moves over 2 GB a second, and one machine of 32 cores cannot carry that. The simulator models no cores and no disks.
With spans, do 140 cores of coordinators and workers carry the load, also while two of five sites are lost? If not, what gives out first?
