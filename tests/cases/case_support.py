"""What the cases of every area share. docs/testing.md describes the cases."""

import http.client
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
import traceback
import uuid
from pathlib import Path


def find_binary(variable="ATTESTLOG_BIN"):
    path = os.environ[variable]
    return os.path.abspath(shutil.which(path) or path)


BINARY = find_binary()
# A case uses at most 100 ports from this one.
BASE_PORT = int(os.environ["ATTESTLOG_BASE_PORT"])
IS_CONTROL = "--control" in sys.argv


def find_faketime_library():
    for path in Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"):
        return str(path)
    raise RuntimeError("libfaketime is not installed")


def run_program(command, check=True, timeout=120, **options):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=timeout, **options)
    if check and result.returncode != 0:
        output = f"{result.stderr.strip()[-1500:]} {result.stdout[-500:]}"
        raise RuntimeError(f"{str(result.args)[:400]} exited with status {result.returncode}: {output}")
    return result


def send_json_request(host, port, path, token, body, timeout):
    """Returns the HTTP status code and the JSON body. Status code 0 is a connection failure or a timeout."""
    connection = http.client.HTTPConnection(host, port, timeout=timeout)
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    try:
        connection.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        text = response.read().decode()
        return response.status, json.loads(text) if text.startswith("{") else {"text": text}
    except (OSError, http.client.HTTPException) as error:
        return 0, {"detail": repr(error)}
    finally:
        connection.close()


def create_id(offset_seconds=0.0, time_ms=None):
    """Returns a UUIDv7 whose time is `time_ms`, by default `offset_seconds` after the current time."""
    time_ms = int((time.time() + offset_seconds) * 1000) if time_ms is None else time_ms
    return str(uuid.UUID(int=time_ms << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)))


def create_hex_id():
    """Returns a UUIDv7 without hyphens, which is also a valid `reference`."""
    return uuid.UUID(create_id()).hex


def poll_until(condition, timeout, interval=0.05):
    """Returns the first true value of `condition`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(interval)
    return value or None


def wait_until(condition, timeout, description):
    if value := poll_until(condition, timeout):
        return value
    raise TimeoutError(f"timeout of {timeout} s: {description}")


def run_case(find_faults):
    """Prints the verdict, and exits with 1 if `find_faults` returns any, 0 if none, and 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        faults = find_faults()
    except Exception as error:
        traceback.print_exc()
        print(f"ERROR: the scenario did not complete: {error!r}")
        sys.exit(2)
    print("FAIL: " + "; ".join(faults) if faults else "PASS")
    sys.exit(1 if faults else 0)
