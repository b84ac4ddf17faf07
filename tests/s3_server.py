"""SeaweedFS on loopback, behind a proxy that can make a bucket fail. `ATTESTLOG_WEED` names its program."""

import http.client
import json
import os
import subprocess
import threading
from contextlib import ExitStack, closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import quote

from environment import LOOPBACK, require_program, reserve_ports

from harness.cluster import wait_until

WRITER, READER, SECRET = "writer", "reader", "secret-of-this-test"
ACTIONS = {WRITER: ["Read", "List", "Write"], READER: ["Read", "List"]}
SERVICES = ["master", "s3", "volume", "filer"]
QUOTA_ERROR = b"<Error><Code>QuotaExceeded</Code><Message>The bucket's quota is used up</Message></Error>"


def send_request(port, method, path, body=None, headers=None):
    with closing(http.client.HTTPConnection(LOOPBACK, port, timeout=120)) as connection:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.getheaders(), response.read()


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        with suppress(OSError, http.client.HTTPException):
            super().handle()

    def forward_request(self):
        s3, bucket = self.server.s3, self.path.split("?")[0].split("/")[1]
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with s3.fault_change:
            s3.fault_change.wait_for(lambda: s3.faults.get(bucket) != "slow")
            fault = s3.faults.get(bucket)
        if fault == "down":
            self.close_connection = True
            return
        if fault == "full" and self.command == "PUT":
            status, headers, reply = 403, [], QUOTA_ERROR
        else:
            status, headers, reply = send_request(s3.ports["s3"], self.command, self.path, body, self.headers)
        headers = {name: value for name, value in headers if name.lower() != "transfer-encoding"}
        reply = s3.filter_reply(self, status, headers, reply)
        self.send_response_only(status)
        for name, value in ({"Content-Length": len(reply)} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request


class ProxyServer(ThreadingHTTPServer):
    request_queue_size = 1024


class S3Server(ExitStack):
    """Entering the context starts the server in the new `directory`."""

    def __init__(self, directory):
        super().__init__()
        self.program = os.environ.get("ATTESTLOG_WEED") or require_program("weed", "seaweedfs (from conda-forge)")
        self.directory, self.faults, self.fault_change = directory, {}, threading.Condition()
        # Sees each reply of the proxy, and may change its body but not its length.
        self.filter_reply = lambda request, status, headers, body: body

    def __enter__(self):
        try:
            self.start_server()
        except BaseException:
            self.close()
            raise
        return self

    def start_server(self):
        self.directory.mkdir()
        identities = [
            {"name": name, "credentials": [{"accessKey": name, "secretKey": SECRET}], "actions": actions}
            for name, actions in ACTIONS.items()
        ]
        (self.directory / "s3.json").write_text(json.dumps({"identities": identities}))
        first_port = self.enter_context(reserve_ports())
        self.ports = {service: first_port + 2 * index for index, service in enumerate(SERVICES)}
        options = ["-dir=.", f"-ip={LOOPBACK}", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-volume.max=64"]
        options += ["-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024"]
        # A relative path stays within the length limit of a socket's address.
        options += ["-filer.localSocket=filer.socket", "-s3.localSocket=s3.socket"]
        for service, port in self.ports.items():
            options += [f"-{service}.port={port}", f"-{service}.port.grpc={port + 1}"]
        log = self.enter_context((self.directory / "log").open("w"))
        # By default each bucket gets seven volumes.
        environment = os.environ | {"WEED_MASTER_VOLUME_GROWTH_COPY_1": "1"}
        command = [self.program, "server", *options]
        process = subprocess.Popen(command, cwd=self.directory, env=environment, stdout=log, stderr=log)
        self.callback(process.wait)
        self.callback(process.kill)

        def is_listening():
            assert process.poll() is None, (self.directory / "log").read_text()
            with suppress(OSError):
                return send_request(self.ports["s3"], "GET", "/")

        wait_until(is_listening, "SeaweedFS listens", 120)
        self.proxy = self.enter_context(ProxyServer((LOOPBACK, first_port + 2 * len(SERVICES)), ProxyHandler))
        self.proxy.s3 = self
        threading.Thread(target=self.proxy.serve_forever, daemon=True).start()
        self.callback(self.proxy.shutdown)
        self.callback(lambda: [self.set_fault(bucket, "down") for bucket in list(self.faults)])

    def create_bucket(self, name):
        """Returns its location, once it takes writes. The second bucket waits until the server has run for 15 s."""
        location = f"s3://{name}"
        wait_until(lambda: self.send_filer_request("PUT", f"{location}/probe", b"probe")[0] == 201, "a write", 120)
        self.delete_object(f"{location}/probe")
        return location

    def get_environment(self, access_key=WRITER, uses_proxy=True):
        port = self.proxy.server_port if uses_proxy else self.ports["s3"]
        return {
            "AWS_ENDPOINT_URL": f"http://{LOOPBACK}:{port}",
            "AWS_ACCESS_KEY_ID": access_key,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "NO_PROXY": LOOPBACK,
        }

    def set_fault(self, bucket, fault):
        """`fault` is "down", "full", "slow" (no answer until it ends) or `None`. `bucket` may be a location."""
        with self.fault_change:
            self.faults[bucket.removeprefix("s3://")] = fault
            self.fault_change.notify_all()

    def send_filer_request(self, method, url, body=None, query=""):
        """Reaches `s3://BUCKET/PATH` past the proxy and its faults."""
        path = quote(f"/buckets/{url.removeprefix('s3://')}") + query
        status, _, reply = send_request(self.ports["filer"], method, path, body, {"Accept": "application/json"})
        return status, reply

    def list_objects(self, url):
        """Returns the size of each object below `url`, by its URL."""
        status, reply = self.send_filer_request("GET", f"{url}/", query="?limit=100000")
        sizes = {}
        for entry in (json.loads(reply)["Entries"] or []) if status == 200 else []:
            child_url, is_directory = "s3://" + entry["FullPath"].removeprefix("/buckets/"), entry["Mode"] >> 31
            sizes |= self.list_objects(child_url) if is_directory else {child_url: entry["FileSize"]}
        return sizes

    def read_object(self, url):
        status, reply = self.send_filer_request("GET", url)
        assert status == 200, reply
        return reply

    def write_object(self, url, content):
        status, reply = self.send_filer_request("PUT", url, content)
        assert status == 201, reply

    def delete_object(self, url):
        """Also deletes a prefix."""
        status, reply = self.send_filer_request("DELETE", url, query="?recursive=true")
        assert status == 204, reply
