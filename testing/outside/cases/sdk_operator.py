"""A long-running `Operator` of the SDK changes its window. The owner later changes the settings at a terminal.

Must hold (docs/api.md): the check of the next proof gives "`profile_changed` when a batch has a proof system or settings that the
caller has not accepted", and never `bad_proof` for a good proof. With `control`, the operator has not changed its window.

Then its `wait_final` must end for its own batch, which was abandoned at a terminal just before the call. With `control`,
the abandon comes just after the call.

It builds sdk_operator.rs against crates/client, from crates that cargo has already fetched.
"""

from desk import *

L = Desk()
MANIFEST = f"""
package = {{ name = "sdk-operator", edition = "2024" }}
bin = [{{ name = "sdk-operator", path = "{HERE}/sdk_operator.rs" }}]
[dependencies]
anyhow = "1"
coppice-client = {{ path = "{os.path.abspath("crates/client")}" }}
tokio = {{ version = "1", features = ["macros", "rt-multi-thread"] }}
[profile.dev]
debug = false
incremental = false
package.scrypt.opt-level = 2
[workspace]
"""


def build():
    """At the lowest priority, since other cases run beside it."""
    (crate := L.folder / "crate").mkdir()
    (crate / "Cargo.toml").write_text(MANIFEST)
    shutil.copy("Cargo.lock", crate)
    cargo = ["nice", "-n19", needed("cargo", "install Rust"), "build", "--quiet", "--offline", "-j8"]
    subprocess.run([*cargo, "--manifest-path", crate / "Cargo.toml", "--target-dir", crate / "target"], check=True)
    program = shutil.move(crate / "target/debug/sdk-operator", L.folder)
    shutil.rmtree(crate)
    return program


async def call(command):
    print(command, file=L.running["operator"].stdin, flush=True)
    say(f"{command}:", answer := (await asyncio.to_thread(L.running["operator"].stdout.readline)).strip())
    assert answer
    return answer


async def wait_for_abandoned():
    L.quit("farm")
    assert await call("submit") == "ok"
    early = CONTROL and L.create_task(call("wait 2"))
    await asyncio.sleep(3)
    await L.must("batch", "abandon", "heron/2")
    return ["wait_final gave no answer in 45 s for an abandoned batch"] * (await (early or call("wait 2")) == "no answer")


async def check_after_change():
    L.daemon("farm", "--slots", 2)
    assert await call("submit") == await call("wait 0") == await call("verify 0") == "ok"
    assert CONTROL or await call("window 300") == "ok"
    await L.must("rollup", "set-terms", "heron", "--settings", "0x14140000")  # 20 ms for a leaf and for a merge.
    assert await call("submit") == await call("wait 1") == "ok"
    answer, printed = await call("verify 1"), await L.must("batch", "proof", "heron/1")
    command = re.search(r"coppice (batch verify .*)", (printed.out + printed.err).replace("\\\n", " "))[1].split()
    await L.must(*(L.file("block.txt", "ab") if re.fullmatch(r"[A-Z_]+|<.*>|.*\.txt", word) else word for word in command))
    return [f"a final proof that passes `batch verify` gave {answer}"] * answer.startswith("bad_proof")


async def main():
    program = build()
    L.wallets("default", "farm")
    await L.up()
    await L.must("rollup", "register", "heron", "--depth", 1, "--leaf-work", "10ms", "--merge-work", "10ms")
    command = [program, L.urls(), L.folder / "wallets/keystores/default", "heron"]
    L.running["operator"] = subprocess.Popen(command, env=L.env(), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    return await check_after_change() + await wait_for_abandoned()


L.run(main)
