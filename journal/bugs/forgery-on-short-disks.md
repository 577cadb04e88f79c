# While disks were short, a forgery cost only its bond

**How it showed.** By reading, and then in a test: with no spare space on the disks, a forged proof got no verdict and its lease just expired.

**Cause.** A forgery is kept for good as evidence, and could take only spare space.

**Fix.** A forgery may also take the two margins under that, but never what is reserved for open batches. For this its slash must take more
beyond the bond than its bytes cost. A node counts what a prover's earlier forgeries will take, so one stake does not pay for a whole burst.

**The limit.** When that space is gone too, a forgery gets no verdict. Forgers can go on for ever and a disk is finite, so at some point a node must
slash without keeping the evidence, take the space of the open batches, or not slash. The first breaks the promise that anybody can check a slash, and the second
that no forgery fills a disk. To keep space for each lease's forgery only moves the choice: when it is used up, the open batches get no more leases.
A prover with less stake beyond its bonds than its bytes cost also loses only the bond, which is less than that price short of in full.

**Cost.** Forgers that pay can bring short disks closer to full.

**Test.** `a_forgery_is_slashed_in_full_while_disks_are_short` and `short_disks_keep_the_forgeries_that_take_all_of_a_stake_and_no_more`.
`forgeries_get_no_space_that_open_batches_need` shows the limit.
