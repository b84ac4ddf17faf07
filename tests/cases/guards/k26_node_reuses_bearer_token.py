"""A node must learn nothing from a command with which it can move funds through the gateway.

`audit --url` is given a local server that stands for a faulty node's HTTP port and records the header
`Authorization`. `--control` passes a `read` token instead of the directory's default one.
"""

import http.server
import os
import threading

from case_support import BASE_PORT, IS_CONTROL, run_case
from guards_support import create_transfer, start_cluster

authorizations = []


class RecordingHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        authorizations.append(self.headers.get("Authorization", ""))
        self.send_error(503)

    def log_message(self, *arguments):
        pass


def find_faults():
    address = ("127.0.0.1", int(BASE_PORT) + 99 if BASE_PORT else 0)
    with start_cluster() as cluster, http.server.HTTPServer(address, RecordingHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        if IS_CONTROL:
            os.environ["ATTESTLOG_TOKEN"] = cluster.create_token("audit", "read")
        cluster.run_command("audit", f"--url=http://127.0.0.1:{server.server_port}", check=False)
        server.shutdown()
        for authorization in set(authorizations):
            body = {"transfers": [create_transfer(amount=1_000_000)]}
            status_code, reply = cluster.send_request("/v1/transfers", body, headers={"Authorization": authorization})
            print(status_code, reply)
            if status_code == 200 and reply["results"][0]["status"] == "committed":
                return ["the header that the node received emptied a wallet through the gateway"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
