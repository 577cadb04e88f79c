"""The tasks in which actors run."""
import asyncio, traceback


class Tasks:
    """Tasks that are stopped together. One that fails is noted in the record, and the rest go on."""

    def __init__(self, me): self.me, self.running = me, set()

    def create_task(self, coroutine):
        self.running.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self.finished)
        return task

    def finished(self, task):
        self.running.discard(task)
        if not task.cancelled() and (error := task.exception()): self.me.note("actor failed", None, "".join(traceback.format_exception(error)))

    async def stop(self):
        while self.running:
            for task in self.running: task.cancel()
            await asyncio.wait(self.running, timeout=1)
