"""key_in_a_bare_error.py [control]: the provider answers {"code": …, "message": "bad key KEY"} with no JSON-RPC envelope, as a gateway does.

Must hold (E6): the key in the URL is in no error. With control the error has its envelope.
"""

import http.server, json, os, subprocess, sys, threading

KEY = "MadeUpKey123456"


class Provider(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        request, error = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), dict(code=-32000, message=f"bad key {KEY}")
        body = json.dumps(dict(jsonrpc="2.0", id=request["id"], error=error) if "control" in sys.argv else error).encode()
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_): pass


threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 18555), Provider).serve_forever, daemon=True).start()
done = subprocess.run([os.environ["COPPICE"], "bridge", "watch", "--once", "--bridge", "0x" + "11" * 20, "--ethereum-url", f"http://127.0.0.1:18555/v2/{KEY}"], capture_output=True, text=True, timeout=60)
said = " ".join((done.stdout + done.stderr).split())
assert "bad key" in said or "not Ethereum's" in said, said
print(f"BROKEN: {said}" if KEY in said else "held")
sys.exit(KEY in said)
