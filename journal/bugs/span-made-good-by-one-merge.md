# A stalled span can be made good with one merge

**Open.** No batch is late for it, and nobody is paid twice. But a staller keeps its bond too cheaply.

**How it showed.** A client claimed spans of 31 and 15 jobs, proved nothing, and let both expire. Two honest daemons proved them in smaller pieces.
The client fetched the two accepted children of each top, and merged them under its own name. Both leases were discharged, and it lost nothing.

**The cause.** A proof binds the prover of its top only. Making good asks whether the work got done, and for a single job that is the whole job. For a span it is one merge, if rivals have had the children accepted.
The miss still goes on the machine's record, the staller earns nothing, and no proof saves the bond once the batch is late.

| option | |
|---|---|
| Refuse a late span whose children are accepted ones | It raises the cost to three merges, and no more |
| Require one prover throughout | The recursive stand-in could. A zkVM's proof does not show who proved its children |
| Let no span be made good | An honest server that is paused for two minutes would lose all its bonds |
| Give a proof only to those who lease its parent | An accomplice would pass it on |
| With a late span, ask for the prover's own proof of one leaf, drawn after its delivery | Untried. It seems the cheapest that works |
