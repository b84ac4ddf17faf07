"""A small real cluster for the tests of the HTTP API and the status page."""

import json
import secrets
import time
import urllib.error
import urllib.request
import uuid

from local_cluster import LocalCluster


def generate_id(age_seconds=0):
    time_ms = int((time.time() - age_seconds) * 1000)
    return str(uuid.UUID(int=time_ms << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)))


def make_transfer(debit, credit, amount, **fields):
    return {"id": generate_id(), "debit": str(debit), "credit": str(credit), "amount": str(amount), **fields}


class HttpCluster(LocalCluster):
    def start_small_cluster(self):
        """Runs 2 sequencers, verifiers with stakes 3, 2, 2 and 2, an observer and 100 wallets."""
        self.start_nodes("--sequencers=2", "--verifiers=4", "--stakes=3,2,2,2", "--observers=1", "--accounts=100")
        status = self.run_json("cluster", "status")
        self.token = status["token"]
        self.urls = {node["name"]: node["url"] for node in status["nodes"]} | {"gateway": status["gateway_url"]}
        return self

    def send_request(self, path, body=None, server="gateway"):
        """Returns the status code and the JSON reply. A `body` makes it a POST."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.urls[server] + path, data, {"Authorization": f"Bearer {self.token}"})
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
                return response.status, json.load(response)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)

    def fetch_json(self, path, body=None, server="gateway"):
        status_code, reply = self.send_request(path, body, server)
        assert status_code == 200, reply
        return reply

    def submit_transfers(self, *transfers, query=""):
        return self.fetch_json(f"/v1/transfers{query}", {"transfers": transfers})["results"]
