# An account's large batches kept one another out

**Found by** an independent model, testing overload on real processes.

**How it showed.** One account sent a batch of 60 MB to each of 18 rollups at once. With no fault, submissions failed with "no majority would vouch for the bytes".

**Cause.** A client that is told `busy` tries the next gateway. So each gateway filled the account's 256 MiB with four batches of its own, and had none left for those that the others passed on.

**Fix.** A gateway takes a request in only within the limit, as before. For what is passed on it allows that limit once for each member, which is all that honest gateways can have taken in.
A gateway could instead have let go of a batch that got no majority, but its own vote on that batch may still count.

**Cost.** An account can hold as many times the limit as there are members. The caps on the disk space of uncommitted batches are unchanged.

**What is left.** By reading, those caps can split the votes in the same way, on disks whose spare space is under four times what one account has uncommitted.

**Test.** `an_account_that_is_at_its_limit_on_every_gateway_gets_its_batches_in`
