"""Works out docs/api/vectors.json again with the examples' code, and damages what must not pass."""

import json
import sys
import unittest
from pathlib import Path

from cryptography import x509
from eth_account import Account
from eth_account.messages import defunct_hash_message

import recursive
import stand_in
from coppice.v1.lease_pb2 import Assignment, Delivery
from coppice.v1.proof_pb2 import Task
from coppice.v1.request_pb2 import Request
from coppice.v1.slash_pb2 import SlashReport
from encoding import blob, encode_task, encode_transactions, row_digest, terms
from network import holder
from verdicts import accusers, subject
from wallet import Wallet


def unhex(value):
    if isinstance(value, list):
        return list(map(unhex, value))
    if isinstance(value, dict):
        return {key: unhex(inner) for key, inner in value.items()}
    return bytes.fromhex(value[2:]) if str(value).startswith("0x") else value


vectors = unhex(json.loads(Path(sys.argv[1]).read_text()))
network, batch = vectors["network"], vectors["batch"]
genesis = {"stand_in": {"hashes_per_second": batch["hashes_per_second"]}}

wallet = Wallet(None, Account.from_key(vectors["key"]["secret"]), network, genesis)
assert wallet.address == vectors["key"]["address"]
others = [vectors["expiring"], vectors["expected_start"], vectors["labelled"]]
for request in vectors["requests"] + vectors["abandoning"]["requests"] + others:
    payload = Request.FromString(request["payload"]["protobuf"])
    ((field, action),) = payload.action.ListFields()
    signed = wallet.sign(payload.expires_at or None, **{field.name: action})
    assert signed.SerializeToString() == request["signed"]["protobuf"]
    assert defunct_hash_message(request["message"]) == request["hash"]

certificate = x509.load_pem_x509_certificate(vectors["certificate"]["pem"].encode())
assert unhex(holder(certificate)) == vectors["certificate"]["holder"]

assert encode_transactions(batch["transactions"]) == batch["data"]
assert blob(batch["data"]).digest == batch["digest"]
for job in batch["jobs"]:
    task = Task.FromString(job["task"]["protobuf"])
    puzzle = stand_in.Puzzle(genesis, task)
    assert encode_task(task) == job["canonical_task"]
    assert (puzzle.target, puzzle.seed) == (int(job["target"]), job["seed"])
    assert puzzle.pad(puzzle.seal(list(map(puzzle.search, range(64))))) == job["proof"]
    assert puzzle.check(job["proof"]) == job["id"]

proof = batch["final_proof"]


def check_final(start=batch["start"], transactions=batch["transactions"], proof=proof):
    id = task.statement.job.batch
    return stand_in.check_final(genesis, task.profile, id, start, transactions, proof)


assert check_final() == batch["end"]
flips = (proof[:at] + bytes([proof[at] ^ 1]) + proof[at + 1 :] for at in range(len(proof)))
for lie in [
    dict(start=batch["end"]),
    dict(transactions=batch["transactions"][::-1]),
    *(dict(proof=damaged) for damaged in [b"", proof[:-1], proof + b"\0", *flips]),
]:
    with unittest.TestCase().assertRaises(stand_in.BadProof):
        check_final(**lie)

offer = vectors["offer"]
assert terms(Assignment.FromString(offer["assignment"]["protobuf"])) == offer["terms"]

span = vectors["span"]
assignment = Assignment.FromString(span["assignment"]["protobuf"])
assert (terms(assignment), row_digest(assignment.span)) == (span["terms"], assignment.input_digest)
proofs = {}
for job in span["jobs"]:
    task = Task.FromString(job["task"]["protobuf"])
    carrier = recursive.Carrier(genesis, task)
    made = carrier.proof(list(map(carrier.search, range(64))), [proofs[id] for id in task.children])
    assert (made, carrier.check(made)) == (job["proof"], job["id"])
    proofs[job["id"]] = made
flips = (made[:at] + bytes([made[at] ^ 1]) + made[at + 1 :] for at in range(len(made)))
for damaged in [b"", made[:-1], made + b"\0", *flips]:
    with unittest.TestCase().assertRaises(stand_in.BadProof):
        carrier.check(damaged)
promise = dict(lease=assignment.lease, terms=span["terms"])
delivery = Delivery(proof=blob(made), children=task.children, **promise)
assert wallet.sign(deliver=delivery).SerializeToString() == span["delivery"]["signed"]["protobuf"]

later = vectors["abandoning"]
assignment = Assignment.FromString(later["assignment"]["protobuf"])
assert encode_task(assignment.task) == later["canonical_task"]
assert terms(assignment) == later["terms"] != offer["terms"]

slash = vectors["slash"]
report = SlashReport.FromString(slash["report"]["protobuf"])
assert subject(report.slash.evidence.forgery) == slash["subject"]
assert accusers(report, network) == set(slash["accusers"])
