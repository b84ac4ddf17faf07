"""The waiting balance reads of one token must not delay or fail the balance reads of another token, or readiness.

The token asks for `/v1/accounts/1` with a `min_height` that is not reached, on fewer connections than
`http.max_connections`. `--control` asks for `/v1/status` instead, which is within the token's share.
"""

import collections
import contextlib
import resource
import socket
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from case_support import IS_CONTROL, run_case
from guards_support import create_transfer, start_cluster

IS_LATENCY_SENSITIVE = True
CONNECTION_COUNT = 5000
PROBE_COUNT = 60
MAX_LATENCY_SECONDS = 0.5


def find_faults():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (CONNECTION_COUNT + 1000, hard_limit))
    with start_cluster() as cluster, contextlib.ExitStack() as sockets, ThreadPoolExecutor(3 * PROBE_COUNT) as executor:
        waiting_token = cluster.create_token("reports", "read")
        other_token = cluster.create_token("app", "read,submit")
        url = urllib.parse.urlsplit(cluster.gateway_url)
        waiting_path = "/v1/status" if IS_CONTROL else "/v1/accounts/1"
        request = f"GET {waiting_path}?min_height=999999999 HTTP/1.1\r\nHost: a\r\n"
        request += f"Authorization: Bearer {waiting_token}\r\n\r\n"
        for _ in range(CONNECTION_COUNT):
            sockets.enter_context(socket.create_connection((url.hostname, url.port))).sendall(request.encode() * 10)

        def send_probe(path):
            body = {"transfers": [create_transfer()]} if path == "/v1/transfers" else None
            start_time = time.monotonic()
            status_code, _ = cluster.send_request(path, body, token=other_token)
            return status_code, time.monotonic() - start_time

        probes = collections.defaultdict(list)
        for _ in range(PROBE_COUNT):
            for path in ("/v1/accounts/1", "/health/ready", "/v1/transfers"):
                probes[path].append(executor.submit(send_probe, path))
            time.sleep(0.25)
        faults = []
        for path, futures in probes.items():
            status_codes, latencies = zip(*(future.result() for future in futures), strict=False)
            median_latency = sorted(latencies)[PROBE_COUNT // 2]
            counts = dict(collections.Counter(status_codes))
            print(path, counts, f"median {median_latency:.3f} s, maximum {max(latencies):.3f} s")
            if failure_count := PROBE_COUNT - status_codes.count(200):
                faults.append(f"{failure_count} of {PROBE_COUNT} requests for {path} failed")
            elif median_latency > MAX_LATENCY_SECONDS:
                faults.append(f"the median latency of {path} is {median_latency:.1f} s")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
