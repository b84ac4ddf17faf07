"""Restores a cluster while one observer keeps running with the replaced log, and reaches no peer."""

import contextlib
import re
import shutil
import threading
import time
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from case_support import IS_CONTROL, wait_until
from connectors_support import SHORT_ID_WINDOW, run_command, send_request, start_cluster, start_command, submit_transfer

OBSERVER, LOST_AMOUNT = "observer-0", 500
UNUSED_PORT_OFFSET = 50
STATUS_QUERY = b"\0"


def get_url(status, name):
    return next(node["url"] for node in status["nodes"] if node["name"] == name)


@contextlib.contextmanager
def start_head_hiding_proxy(url):
    """Yields the URL of a node that is like the one at `url`, but refuses the binary query for its status."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            request, status_code, body = self.rfile.read(int(self.headers["Content-Length"])), 503, b""
            with contextlib.suppress(OSError), contextlib.closing(HTTPConnection(url.split("//")[1])) as connection:
                if request[8:] != STATUS_QUERY:
                    connection.request("POST", self.path, request, dict(self.headers))
                    response = connection.getresponse()
                    status_code, body = response.status, response.read()
            with contextlib.suppress(OSError):
                self.send_response_only(status_code)
                self.end_headers()
                self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def cut_peer_links():
    """Has the effect of a firewall on the observer's peer traffic. Its client and HTTP ports stay reachable."""
    text = Path("cluster/addresses.toml").read_text()
    observer_port = re.search(rf'\[nodes.{OBSERVER}\]\npeer = "[^"]*:(\d+)"', text)[1]

    def redirect_peers(is_redirected):
        def redirect(match):
            return f"{match[1]}{int(match[2]) + UNUSED_PORT_OFFSET}" if is_redirected(match[2]) else match[0]

        return re.sub(r'(peer = "[^"]*:)(\d+)', redirect, text)

    Path("site/addresses.toml").write_text(redirect_peers(lambda port: port != observer_port))
    Path("cluster/addresses.toml").write_text(redirect_peers(lambda port: port == observer_port))
    time.sleep(1.5)


@contextlib.contextmanager
def start_restored_cluster(is_replaced_log_longer=False, run_before_first_block=None):
    """Yields the status and the payment that the restore dropped, once the new log has later blocks.

    The new log is also longer, unless `is_replaced_log_longer`. The gateway is stopped.
    With --control, so is the observer. `run_before_first_block` gets the status while only the verifiers run.
    """
    with start_cluster("--stakes=4,3,3,3", *SHORT_ID_WINDOW) as status:
        run_command("cluster", "stop", OBSERVER)
        shutil.copytree("cluster", "site", ignore=shutil.ignore_patterns("verifier-*", "sequencer-*", "*.pid"))
        with start_command("node", "--name", OBSERVER, directory="site") as observer:

            def read_observer_height():
                with contextlib.suppress(OSError):
                    return send_request(get_url(status, OBSERVER), "/v1/status", status["token"])[1].get("height", 0)
                return 0

            submit_transfer(1)
            run_command("backup", "verifier-0", "--output=backup")
            lost_payment = submit_transfer(LOST_AMOUNT)
            if is_replaced_log_longer:
                run_command("bench", "--rate=200", "--duration=10s")
            wait_until(lambda: read_observer_height() >= lost_payment["height"], 30, "the observer has the payment")
            run_command("cluster", "down", "--grace-period=1s")
            replaced_height = read_observer_height()
            cut_peer_links()
            if IS_CONTROL:
                observer.kill()
            names = [node["name"] for node in status["nodes"] if node["name"] != OBSERVER]
            for name in names:
                shutil.rmtree(Path("cluster/data", name))
                run_command("restore", name, "--input=backup")
            run_command("recover", "--accept-risk", f"--without={OBSERVER}")
            if run_before_first_block:
                for name in filter(lambda name: name.startswith("verifier"), list(names)):
                    run_command("cluster", "start", name)
                    names.remove(name)
                run_before_first_block(status)
            for name in names:
                run_command("cluster", "start", name)

            def read_new_height():
                return send_request(get_url(status, "verifier-0"), "/v1/status", status["token"])[1].get("height", 0)

            min_height = 20 + (lost_payment["height"] if is_replaced_log_longer else replaced_height)
            wait_until(lambda: read_new_height() > min_height, 60, f"the new log passes height {min_height}")
            yield status, lost_payment
