"""lost_witnesses_go_unnoticed.py [control]: the machine of `rollup serve` and its caller fails when a batch has been accepted, and its witnesses are still on their way.

The caller comes back, asks `GET /v1/rollup` where to go on, sends the next batch, and reads the stream of proofs.
Must hold: within the window the batch is proved, or one of those three answers says that it lacks witnesses. With `control` the failure comes after the upload.
"""

import http.client
from desk import *

CONTROL = bool({"control"} & set(sys.argv[1:]))
D, WINDOW, BOUNDARY = Desk(), 60, "0123456789abcdef"


def call(method, path, body=None, kind="application/octet-stream"):
    """The first line of the answer, or nothing."""
    endpoint = json.loads((D.folder / "served/endpoint.json").read_text())
    service = http.client.HTTPConnection(endpoint["url"].removeprefix("http://"), timeout=WINDOW + 5)
    with contextlib.suppress(OSError, http.client.HTTPException):
        service.request(method, path, body, {"Authorization": f"Bearer {endpoint['token']}", "Content-Type": kind})
        return service.getresponse().readline().decode()
    return ""


async def serve():
    (endpoint := D.folder / "served/endpoint.json").unlink(missing_ok=True)
    D.spawn("serve", STOCK, "rollup", "serve", "heron", "--dir", "served", "--account", "operator")
    await D.see(30, endpoint.exists, "the service")


async def main():
    D.wallets("operator", "prover")
    await D.up()
    D.daemon("prover", "--slots", 2)
    await D.must("rollup", "register", "heron", "--depth", 3, "--window", f"{WINDOW}s", "--account", "operator")
    await serve()
    witnesses = {f"w{leaf}": os.urandom(12 << 20) for leaf in range(8)}
    parts = dict(transactions="\n".join(witnesses).encode(), plan=json.dumps(dict(leaves=[dict(witness=it) for it in witnesses])).encode()) | witnesses
    form = b"".join(f'--{BOUNDARY}\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n'.encode() + part + b"\r\n" for name, part in parts.items())
    put = D.create_task(asyncio.to_thread(call, "PUT", "/v1/batches/0", form + f"--{BOUNDARY}--\r\n".encode(), f"multipart/form-data; boundary={BOUNDARY}"))
    while not put.done() and (CONTROL or not D.read("rollups/heron").get("next_sequence") == "1"):
        await asyncio.sleep(0.005)
    D.end(["serve"])
    assert bool(await put) == CONTROL, "the failure came at the wrong moment"

    await serve()
    answers = [call("GET", "/v1/rollup")]
    answers.append(call("PUT", f"/v1/batches/{json.loads(answers[0])['next_sequence']}", b"next\n"))
    answers.append(await asyncio.to_thread(call, "GET", "/v1/proofs?from=0"))
    say([it[:200] for it in answers])
    if not any("witness" in it or '"proof"' in it for it in answers):
        status = " ".join((await D.must("batch", "status", "heron/0")).out.splitlines()[1].split()[1:])
        return [f"the service said to go on with batch 1, took it, and kept its stream silent past the deadline, while batch 0 was {status}"]


D.run(main)
