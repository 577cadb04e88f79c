"""Which final proofs no majority can have had in an outage. No call can show that, so it is read off the disks of the nodes that are down."""

import asyncio
import time
from collections.abc import Iterable
from typing import Any

from wire import SEAL, Call, batch_key, pb

SHOWN_WITHIN = 3  # Seconds in which the watchers hear of a final batch, while the nodes serve.


class Outage:
    """The blobs of the members that are `down`, which must not be running while it is made. Any other member may have any proof."""

    def __init__(self, cluster: Any, down: Iterable[int]) -> None:
        self.began, self.size = time.time(), len(cluster.present)
        folders = (cluster.folder / f"n{n}/data/blobs" for n in down)
        self.disks = [[path.read_bytes() for path in folder.rglob("*") if path.is_file()] for folder in folders]

    def is_lacked(self, proof: bytes) -> bool:
        """A final proof is known by where its seals meet, since each seal is also stored by itself."""
        marks = proof[SEAL - 32 : SEAL + 32], proof[-SEAL - 32 :][:64]
        lacking = sum(all(segment.rfind(mark) < 0 for segment in disk for mark in marks) for disk in self.disks)
        return 2 * lacking >= self.size

    async def note_lacked(self, client: Any, batches: Iterable[Any], ended: float) -> None:
        """Records each of these final `batches` whose proof no majority had until the outage `ended`."""
        for batch in batches:
            proof = (await client.call("GetFinalProof", batch)).answer
            if proof is not None and await asyncio.to_thread(self.is_lacked, proof.bytes):
                client.history.append(Call(client.name, "unstored", None, self.began, ended, batch_key(batch), None, True, None))

    async def note_lacked_of_late_news(self, client: Any, ended: float) -> None:
        """The same for the batches that are dated at its start or within it, though readers heard of them only after it began."""
        await asyncio.sleep(SHOWN_WITHIN)
        news = (c.answer for c in client.history if c.op == "WatchRollup" and c.answer is not None and c.end > self.began)
        finals = [e.batch for it in news for e in it.events if e.change == pb.BATCH_CHANGE_FINAL]
        await self.note_lacked(client, (it.admission.batch for it in finals if self.began - SHOWN_WITHIN < it.finality.at / 1000 < ended), ended)
