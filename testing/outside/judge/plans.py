"""Uneven trees, witnesses, and the capabilities that they need."""
import math

from actors import OLD_KINDS
from record import *
from .verdict import check


@check
def trees(r, want):
    for c in r.good("submit"):
        if leaves := extended(parse(c.request.payload).action).leaves:
            want((c.answer.admitted.leaves, c.answer.admitted.depth) == (leaves, (leaves - 1).bit_length()), "P90 a batch has the tree that it asked for", batch_key(c.answer.admitted.batch))
    for c, offer in r.told:
        if (b := r.batches.get(key := lease_key(offer.lease)[:2])) and (leaves_of(b.admission).bit_count() > 1 or witnesses_of(r.transactions(key))):
            want(not c.who.startswith(OLD_KINDS), "P91 no job goes to a machine that lacks its capability", key, c.who)


@check
def witnesses(r, want):
    def witness(job): return (witnesses_of(r.transactions(job[:2]))[job[3]:] or [None])[0] if job[2] == 0 else None
    def inputs(job): return pack(share(batch := r.transactions(job[:2]), job[3], len(batch.witnesses))), witness(job)
    uploads = grouped(((batch_key(it.target.witness), c.data), c) for c in r.calls["upload"] if (it := action(c).upload).blob == blob(c.data))
    def sent(key, it): return min((c.start for c in uploads[key, it]), default=math.inf)
    def stored(key, it): return min((c.end for c in uploads[key, it] if c.answer is not None), default=math.inf)
    for c, offer in ((c, job) for c, lease in r.told for job in row_of(lease)):
        if (it := witness(job := job_of(offer))) is None: continue
        if it: want(sent(job[:2], it) < c.end, "P95 no leaf is offered before its witness has come", job)
        want((offer.input_digest, offer.input_bytes) == (planned_digest(*inputs(job)), sum(map(len, inputs(job)))), "P95 an offer covers its witness", job)
    for c in r.good("GetInputs"):
        if witness(job := job_key(c.request)) is not None:
            want((c.answer.planned_leaf.transactions, c.answer.planned_leaf.witness) == inputs(job), "P95 a leaf's inputs are its operator's", job, c.node)
    for c in r.good("GetBatch"):
        for leaf, it in enumerate(witnesses_of(r.transactions(key := key_of(c.answer.record)))):
            if leaf in c.answer.awaiting_witness: want(it and c.start < stored(key, it), "P98 an acknowledged witness is never awaited again", key, leaf, c.node)
            elif it: want(sent(key, it) < c.end, "P95 a missing witness is shown", key, leaf, c.node)
