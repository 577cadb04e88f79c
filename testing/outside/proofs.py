"""Proofs of either stand-in, and the jobs of a span."""
import carried, wire
from wire import job_key, pb

RECURSIVE = "recursive-stand-in"
Job = tuple[str, int, int, int]


def is_recursive(task: "pb.Task") -> bool: return task.profile.system == RECURSIVE
def proof_id(task: "pb.Task", proof: bytes) -> bytes | None: return (carried if is_recursive(task) else wire).proof_id(task, proof)
def row_of(offer: "pb.Assignment") -> list["pb.SpanJob"]: return offer.span.jobs[:(len(offer.span.jobs) + 1) // 2] or [offer]
def job_of(job: "pb.SpanJob") -> Job: return job_key(job.task.statement.job)


def prove(task: "pb.Task", first_nonce: int = 0, children: list[bytes] = ()) -> bytes:
    return carried.seal(task, children, first_nonce)[0] if is_recursive(task) else wire.prove(task, first_nonce)


def with_children(task: "pb.Task", children: list[bytes]) -> "pb.Task":
    """A span's task, as a delivery with these `children` completes it."""
    return pb.Task(profile=task.profile, statement=task.statement, prover=task.prover, children=children) if children else task


def climb(offer: "pb.Assignment", inputs: list[list[bytes]], skipped: Job | None = None) -> tuple["pb.Task", list[bytes]]:
    """Proves all of a span but its top, from the `inputs` of its row. Gives the top's task and its children's proofs."""
    made, jobs = {}, list(offer.span.jobs)
    for place, job in enumerate(jobs):
        (level, index), task, below = job_of(job)[2:], job.task, inputs[place] if place < len(inputs) else None
        if below is None:
            right = next(it for step in range(level) if (it := (level - 1 - step, (2 * index + 1) << step)) in made)
            below, ids = zip(made[level - 1, 2 * index], made[right], strict=True)
            task = with_children(task, ids)
        if job is jobs[-1]: return task, list(below)
        made[level, index] = carried.seal(task, below, is_skipped=job_of(job) == skipped)
