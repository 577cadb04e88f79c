"""full_disk_ends_the_service.py [control]: `rollup serve` has its folder on a volume of 64 MiB. A caller sends 30 batches of 4 MB, and reads each proof before it sends the next.

Must hold: every batch is accepted, since the service needs room only for the open one. With `control` the volume has 256 MiB.
"""

import http.client
from desk import *

CONTROL = bool({"control"} & set(sys.argv[1:]))
D = Desk(size=1)


def call(method, path, body=None):
    endpoint = json.loads((D.folder / "served/endpoint.json").read_text())
    service = http.client.HTTPConnection(endpoint["url"].removeprefix("http://"), timeout=90)
    service.request(method, path, body, {"Authorization": f"Bearer {endpoint['token']}", "Content-Type": "application/octet-stream"})
    return json.loads(service.getresponse().readline())


async def serve():
    D.spawn("serve", STOCK, "rollup", "serve", "heron", "--dir", "served", "--account", "operator")
    await D.see(30, lambda: (D.folder / "served/endpoint.json").exists(), "the service")


async def main():
    D.wallets("operator", "prover")
    await D.up()
    D.daemon("prover")
    await D.must("rollup", "register", "heron", "--depth", 0, "--account", "operator")
    (D.folder / "served").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={256 if CONTROL else 64}m,mode=700", "volume", D.folder / "served"], check=True)
    await serve()
    for number in range(30):
        body = os.urandom(2_000_000).hex("\n", 55).encode()
        if "error" in call("PUT", f"/v1/batches/{number}", body):
            D.quit("serve")
            await serve()
            if "error" in (answer := call("PUT", f"/v1/batches/{number}", body)):
                refusal = answer["error"]
                return [f"with no batch open and every proof read, batch {number} was refused, also after a restart: {refusal['code']}, retryable {refusal['retryable']}, {refusal['message'].partition(' at path')[0].rpartition(': ')[2]}"]
        assert "proof" in call("GET", f"/v1/proofs?from={number}")


D.run(main)
