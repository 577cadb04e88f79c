"""Made samples.txt: it reads all that samples.patch recorded, and prints a few of each kind."""

import re
import sys

# The recorded type, the sample's name, and how many leading bytes tell its variants apart.
KINDS = [
    (r"coppice_consensus.*::Request", "raft-request", 2),
    (r"\(&coppice_consensus.*::Request, .*Stamp\)", "raft-stamped-request", 2),
    (r".*Result<\(\), [\w:]*Refusal>", "raft-empty-answer", 3),
    (r".*Result<[\w:]*Appended, .*", "raft-appended", 3),
    (r".*Result<[\w:]*LogId<.*", "raft-log-id", 2),
    (r".*Result<[\w:]*Report, .*", "gate-report", 2),
    (r".*TransferLeaderError.*", "raft-hand-over", 3),
    (r".*SnapshotResponse.*", "raft-snapshot-response", 2),
    (r".*VoteResponse.*", "raft-vote-response", 2),
    (r"watermark", "watermark", 1),
    (r"incarnation", "incarnation", 0),
    (r"\(u8, .*::Topic\)", "peer-header", 2),
    (r".*::Standing", "standing", 1),
    (r"memo", "memo", 0),
    (r".*storage::peers::Request", "repair-request", 1),
    (r".*Option<.*BTreeMap<u64, .*Page>>", "repair-hits", 2),
    (r".*Option<.*Vec<.*Page>>", "repair-pages", 0),
    (r"\(u32, .*Coverage\)", "history-coverage", 0),
    (r".*history::keys::Key", "history-key", 1),
    (r"rows .*", "history-page", 0),
    (r"inputs of .*", "job-inputs", 0),
]
groups = {}
for line in sys.stdin:
    recorded, digits = line.rstrip("\n").split("\t")
    for pattern, name, tags in KINDS:
        if re.fullmatch(pattern, recorded):
            # A page counts once for each kind of record in it.
            for kind in re.findall(r"\d", recorded) if name == "history-page" else [recorded]:
                groups.setdefault((name, kind, digits[: 2 * tags]), set()).add(digits)
chosen = set()
for (name, _, _), found in groups.items():
    by_length = sorted(found, key=lambda digits: (len(digits), digits))
    chosen |= {(name, by_length[0]), (name, by_length[len(by_length) // 2])}
for name, digits in sorted(chosen):
    print(name, digits)
