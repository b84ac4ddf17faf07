"""An error about the TLS key file must not hold the private key.

A renewal writes the key with its line breaks replaced by spaces, as an unquoted `echo $KEY` does, and sends SIGHUP.
`--control` writes an empty file instead, which also fails the reload. Needs the `openssl` command.
"""

import json
import os
import re
import signal
import ssl
import time
import urllib.request

from case_support import IS_CONTROL, run_case
from guards_support import enable_gateway_tls, start_cluster

REQUIREMENTS = ["openssl"]


def contains_key(text, key_lines):
    """Also searches the lists of decimal bytes in `text`."""
    decoded = "".join(bytes(json.loads(match)).decode() for match in re.findall(r"\[(?:\d{1,3}, ){20,}\d{1,3}\]", text))
    return all(line in text + decoded for line in key_lines)


def find_faults():
    with start_cluster() as cluster:
        token = cluster.create_token("dashboard", "monitor")
        certificate_path, key_path = enable_gateway_tls(cluster)
        cluster.run_command("cluster", "start", "gateway")
        pem_text = key_path.read_text()
        key_path.write_text("" if IS_CONTROL else " ".join(pem_text.split("\n")).strip() + "\n")
        os.kill(cluster.refresh_status()["gateway_pid"], signal.SIGHUP)
        time.sleep(1)
        url = cluster.gateway_url.replace("http:", "https:") + "/v1/status"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
        status = json.load(urllib.request.urlopen(request, context=ssl.create_default_context(cafile=certificate_path)))
        print("problem:", str(status.get("problem"))[:260])
        outputs = {
            "/v1/status, read with a monitor token,": status.get("problem") or "",
            "the gateway's log": (cluster.directory / "gateway/output.log").read_text(),
        }
        key_lines = pem_text.splitlines()[1:-1]
        return [f"{name} holds the TLS private key" for name, text in outputs.items() if contains_key(text, key_lines)]


if __name__ == "__main__":
    run_case(find_faults)
