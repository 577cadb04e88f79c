"""A desk with `rollup serve`."""
from desk import *
import http.client

class Served(Desk):
    async def serve(self, name="heron"):
        (self.folder / "served/endpoint.json").unlink(missing_ok=True)
        self.spawn("serve", STOCK, "rollup", "serve", name, "--dir", "served")
        await self.see(60, (self.folder / "served/endpoint.json").exists, "the service")

    def begin(self, method, path, body=None, kind="application/octet-stream"):
        """Returns once the whole body has gone."""
        end = json.loads((self.folder / "served/endpoint.json").read_text())
        line = http.client.HTTPConnection(urllib.parse.urlparse(end["url"]).netloc, timeout=100)
        line.request(method, path, body, {"Authorization": f"Bearer {end['token']}", "Content-Type": kind})
        return line

    async def answer(self, line):
        return await asyncio.to_thread(lambda: json.loads(line.getresponse().read()))

    async def call(self, *words): return await self.answer(self.begin(*words))
