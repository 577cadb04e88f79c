# `gigagas.toml` on separate machines

**The question.** The scenario needs 1.2 GB/s and 70 cores of checks, which one machine of 32 cores cannot give. It passes in `sim`, which models no disk and no TCP.
Do five coordinators with six workers each keep every batch on time while a region is lost? What gives out first?
A rehearsal at a sixth of the load, with one worker for each coordinator, comes first: each worker then has its full load.
