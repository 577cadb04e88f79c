# A proof of over 64 MiB could not leave its worker

**How we knew.** An independent model, testing workers on the programs of 0.2.0, set `max_proof_bytes` to 100 MB. Two proofs of 70 MB were accepted through workers' ports. No coordinator could give them as inputs, and no worker could drain.

**Cause.** A message on a worker's link has at most 64 MiB, and a longer reply was dropped in silence.

**Fix.** A coordinator reads a long blob from its worker in pieces, which a worker of 0.2.0 serves too. Repair and drains put such a blob on the coordinator's own disk, and a batch whose proofs may be that long reserves its space there.

| option | why not |
|---|---|
| Bound the rule by the link | The rule can only rise, and a running network may be above the bound |
| Size the link by the rule | An earlier worker ends a link on which a longer message comes |

**Cost.** Workers do not pass such proofs to each other, so they cross coordinators. Workers add no space for them, nor for a backend that declares nothing on a network with such a rule.

**Test.** `a_proof_that_is_longer_than_any_message_can_be_read_from_its_worker`
