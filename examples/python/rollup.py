"""An operator. It has each thousand lines of its input proved as a batch, through `coppice rollup
serve`. Run it again on the same input after a crash, and it pays for no batch twice.

    seq 3000 | python rollup.py DIR/endpoint.json
"""

import itertools
import json
import sys
import time
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any


def call(method: str, path: str, body: bytes | None = None) -> dict[str, Any]:
    """The first line of the answer. Every request is safe to repeat."""
    while True:
        try:
            endpoint = json.loads(Path(sys.argv[1]).read_text())
            service = HTTPConnection(endpoint["url"].removeprefix("http://"))
            token = {"Authorization": f"Bearer {endpoint['token']}"}
            service.request(method, path, body, token | {"Content-Type": "application/octet-stream"})
            answer = json.loads(service.getresponse().readline())
        except (OSError, HTTPException, ValueError) as error:
            answer = {"error": {"message": error, "retryable": True}}
        if "error" not in answer:
            return answer
        print(answer["error"]["message"], file=sys.stderr)
        if not answer["error"]["retryable"]:
            sys.exit(1)
        time.sleep(1)


if len(sys.argv) != 2:
    sys.exit(__doc__)
for number in itertools.count():
    if not (lines := b"".join(itertools.islice(sys.stdin.buffer, 1000))):
        break
    call("PUT", f"/v1/batches/{number}?label=lines+from+{1000 * number + 1}", lines)
    proved = call("GET", f"/v1/proofs?from={number}")
    print(f"{proved['label']} are proved, and the state is {proved['admission']['end']}", flush=True)
