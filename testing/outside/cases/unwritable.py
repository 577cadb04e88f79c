"""The log, or a command's output, cannot be written: its disk is full, or whoever read its pipe has gone.

Must hold: a node and a daemon go on working, since a full disk on another file system is no fault of theirs. A command
that has paid does not exit with a panic, or with 2, which says that it was not even tried.
"""

from council import *

L = Council("unwritable", 18100, 1)


def sink(how):
    if how == "full":
        return os.open("/dev/full", os.O_WRONLY)
    reader, writer = os.pipe()
    os.close(reader)
    return writer


def start(name, output, *words):
    L.running[name] = subprocess.Popen([STOCK, *map(str, words)], cwd=L.folder, env=L.env(), stdout=output, stderr=output)
    return L.running[name]


async def main():
    reader, user, broken = L.client("reader"), L.wallet("default"), []
    L.wallet("daemon")
    assert await L.up() is not None
    assert L.tool("rollup", "register", "heron", "--system", "stand-in", "--depth", 0).startswith("rc=0")
    L.put("batch", "a\n")
    network = "--rpc-url", L.urls()

    async def pay(what, output, *words):
        async def balance():
            return (await reader.call("GetAccount", pb.AccountQuery(address=user))).answer.balance

        before = await balance()
        status = await asyncio.to_thread(start("command", output, *words, *network).wait, 60)
        say(what, "exits with", status)
        if status in (2, 3, 101) and await balance() < before:
            broken.append(f"{what} paid, and exited with {status}")

    for how in "full", "closed":
        L.kill(0)
        node = start("n0", sink(how), "node", "--config", "n0/node.toml", "--watermark-dir", L.memory / "n0")
        if await L.healthy(10) is None:
            broken.append(f"a node whose log is {how} exited with {node.poll()}")
            L.kill(0)
            L.start(0)
        daemon = start("daemon", sink(how), "prover", "run", "--account", "daemon", "--stake", 10**7, *network)
        if await L.until(6, lambda: daemon.poll() is not None):
            broken.append(f"a daemon whose log is {how} exited with {daemon.poll()}")
        L.end(["daemon"])
        await pay(f"a transfer whose output is {how}", sink(how), "wallet", "transfer", f"0x{'07' * 20}", 1)
        await pay(f"a submission whose output is {how}", sink(how), "batch", "submit", "batch")
    L.spawn("daemon", STOCK, "prover", "run", "--account", "daemon", "--stake", 10**7, *network)
    await pay("a submission whose --out has no folder", subprocess.DEVNULL, "batch", "submit", "batch", "--wait", "--out", "none/proof")
    return broken


L.run(main)
