"""One stopped node's note of whose the directory is is cut short in one of its lines, or has one digit of its layout changed.

A cut at the end of the first line is left out: an older layout wrote just that.

Must hold (docs/runbook.md): "Everything on disk has a checksum", and a node that finds damage recovers by itself.
"""

from council import *

L = Council("owner_file", 18400, 3)


async def main():
    assert await L.up() is not None
    path, broken = L.folder / "n0/data/owner", []
    sound = path.read_text()
    damages = {f"cut at {end}": sound[:end] for end in (1, 67, sound.index("layout") + 3, len(sound) - 20)}
    damages["another layout"] = re.sub(r"(layout\D*\d*)(\d)", lambda found: found[1] + str(int(found[2]) ^ 1), sound)
    for name, text in damages.items():
        L.kill(0)
        path.write_text(text)
        L.start(0)
        await L.until(30, lambda: L.dead() or L.status(0).get("ready"))
        if not L.status(0).get("ready"):
            broken.append(f"{name}: {L.log(0).splitlines()[-1][:90]}")
    return broken


L.run(main)
