"""A follower of the client packages must advance over a slow link, if its timeout leaves the time.

A TCP proxy limits the gateway's replies to 125 kB/s (1 Mbit/s), and with --control to 1,000 kB/s.
"""

import contextlib
import select
import socket
import socketserver
import threading
import time

import attestlog
from case_support import BASE_PORT, IS_CONTROL, run_case
from clients_support import create_client, start_cluster

PROXY_PORT = BASE_PORT + 90


class ThrottlingHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with socket.create_connection(("127.0.0.1", BASE_PORT)) as gateway, contextlib.suppress(OSError):
            while data := (source := select.select([self.request, gateway], [], [])[0][0]).recv(8192):
                (self.request if source is gateway else gateway).sendall(data)
                self.server.byte_count += len(data)
                time.sleep(len(data) / self.server.bytes_per_second)


class ThrottlingProxy(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    byte_count = 0


def find_faults(is_control):
    with start_cluster() as status, ThrottlingProxy(("127.0.0.1", PROXY_PORT), ThrottlingHandler) as proxy:
        proxy.bytes_per_second = 1_000_000 if is_control else 125_000
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        create_client(status).submit_operations([attestlog.create_transfer(1, 2, 1) for _ in range(60_000)])
        follower = create_client(status, gateway_urls=[f"http://127.0.0.1:{PROXY_PORT}"]).follow_log(0)
        try:
            next(follower)
        except attestlog.UnavailableError as error:
            return [f"the follower delivered no entry in 30 s, after downloading {proxy.byte_count} bytes: {error}"]
        finally:
            proxy.shutdown()
        return []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
