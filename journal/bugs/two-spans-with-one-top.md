# An honest daemon made a span good with another span's proof, and was slashed as a forger

**How it showed.** By reading, and then on real processes:

1. A server claims a subtree of 8 leaves, and goes down. The lease expires, and a rival proves the leaves.
2. The server claims the crown above them, which has the same top, and goes down again.
3. The stock daemon starts, and owes both. It wins the subtree, and delivers the same proof for the crown. That cost the minimum stake.

**Cause.** The daemon kept each proof for its debts with the same *task*. A span's task names no children, so all spans with one top have the same.
That was harmless until [inner jobs had to be the prover's own](span-made-good-by-one-merge.md), over exactly the row's inputs.

**Fix.** A proof is kept only for a debt with the same jobs and inputs, which is the test that notices already used.

**Test.** `a_daemon_that_owes_two_spans_with_one_top_makes_both_good`.
