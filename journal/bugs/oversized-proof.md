# A job whose proof was too large slashed every daemon that tried it

**How it showed.** The delivery was refused, and the daemon proved the job again until its lease expired
(`oversized_proof.py`).

**Cause.** Nothing compared the proof with `max_proof_bytes`, so the job was never given back.

**Fix.** Such a proof is a failure of the job, which is given back at once.

**Cost.** None.

**Test.** `a_job_whose_proof_is_too_large_to_deliver_is_given_back`
