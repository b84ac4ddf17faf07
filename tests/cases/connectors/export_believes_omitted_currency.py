"""An export must verify currencies against a state root, and write the same bytes from any source, or fail.

The trigger is a server that leaves account 7 out of its proofs. A proxy before an honest node plays that server.
`--control` forwards every request unchanged.
"""

import http.client
import json
import struct
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from case_support import BASE_PORT, IS_CONTROL, run_case
from connectors_support import run_command, run_json, start_cluster, submit_transfer

PROXY_PORT = BASE_PORT + 90
REQUESTED_IDS, FORWARDED_IDS = struct.pack("<IQQ", 2, 1, 7), struct.pack("<IQ", 1, 1)


class ProxyHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        headers = {name: self.headers[name] for name in ["Authorization", "Content-Type"]}
        connection = http.client.HTTPConnection(self.server.node_address)
        connection.request(
            "POST", self.path, body if IS_CONTROL else body.replace(REQUESTED_IDS, FORWARDED_IDS), headers
        )
        response = connection.getresponse()
        reply = response.read()
        self.send_response(response.status)
        self.send_header("Content-Length", str(len(reply)))
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(reply)

    def log_message(self, *_):
        pass


def find_faults():
    with start_cluster() as status, ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), ProxyHandler) as proxy:
        proxy.node_address = status["nodes"][0]["url"].removeprefix("http://")
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        run_command("transfer", "--debit=7", "--credit=999", "--amount=900000", check=False)
        arguments = ["export", "transfers", f"--to=height:{submit_transfer(5)['height']}", "--output=day.csv"]
        expected = run_json(*arguments)
        result = run_command(*arguments, "--json", f"--url=http://127.0.0.1:{PROXY_PORT}", check=IS_CONTROL)
        proxy.shutdown()
    if result.returncode != 0 or json.loads(result.stdout) == expected:
        return []
    return [f"status 0 with the totals {json.loads(result.stdout)['totals']}, expected {expected['totals']}"]


if __name__ == "__main__":
    run_case(find_faults)
