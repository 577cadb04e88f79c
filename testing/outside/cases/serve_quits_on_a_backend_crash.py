"""serve_quits_on_a_backend_crash.py [control]: the backend of `rollup serve` crashes once, as it checks a final proof.

Must hold: the stream of proofs waits out outages; and an error that a repeat mends is `retryable`.
"""

from vm_desk import *

L = VmDesk()


def first_line(number):
    endpoint = json.loads((L.folder / "served/endpoint.json").read_text())
    request = urllib.request.Request(f"{endpoint['url']}/v1/proofs?from={number}", headers={"Authorization": f"Bearer {endpoint['token']}"})
    return json.loads(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=90).readline())


async def main():
    await L.open("farm")
    await L.register("heron")
    L.prover("farm", 2)
    L.spawn("serve", STOCK, "rollup", "serve", "heron", "--dir", "served", "--backend", L.vm("serve"))
    await L.see(30, (L.folder / "served/endpoint.json").exists, "the service")
    endpoint, (plan, file) = json.loads((L.folder / "served/endpoint.json").read_text()), L.batch("heron", 4, 0.3)
    form = "--noproxy", "*", "-sf", "-XPUT", "-H", f"Authorization: Bearer {endpoint['token']}", "-F", f"plan=@{plan}", "-F", f"transactions=@{file}"
    await L.must(*form, f"{endpoint['url']}/v1/batches/0", program="curl")
    L.fault("serve", "crashes-check_final" * TRIGGER)
    line = asyncio.create_task(asyncio.to_thread(first_line, 0))
    await L.see(60, lambda: line.done() or any("crash" in it for it in L.calls("serve")), "a crash")
    L.fault("serve")
    say(str(line := await line)[:400])
    await asyncio.sleep(3)
    assert "proof" in await asyncio.to_thread(first_line, 0)
    say("the same call, three seconds later, gives the proof")
    return [f"one crash of its backend ended the stream with {line['error']}"] if "error" in line and not line["error"]["retryable"] else []


L.run(main)
