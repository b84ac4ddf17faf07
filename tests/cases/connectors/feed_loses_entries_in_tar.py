"""A running feed whose output `tar --remove-files` archives must lose no line silently.

`tar`, like `curl -T`, reads the length that the file had when it opened it. The trigger is an entry during that read,
which a pipe that nobody drains yet prolongs. `--control` omits that entry.
"""

import contextlib
import io
import json
import subprocess
import tarfile

from case_support import IS_CONTROL, create_id, run_case, wait_until
from connectors_support import read_positions, send_request, start_cluster, start_command, submit_transfer

FEED_ARGUMENTS = ["feed", "--output=feed.jsonl"]


def find_faults():
    with start_cluster() as status, contextlib.ExitStack() as stack:
        feed = stack.enter_context(start_command(*FEED_ARGUMENTS, stderr=subprocess.PIPE, text=True))
        transfers = [{"id": create_id(), "debit": "1", "credit": "2", "amount": "1"} for _ in range(2000)]
        send_request(status["gateway_url"], "/v1/transfers", status["token"], {"transfers": transfers})
        wait_until(lambda: len(read_positions("feed.jsonl")) == 2000, 30, "the feed has every entry")
        with subprocess.Popen(["tar", "-cf-", "--remove-files", "feed.jsonl"], stdout=subprocess.PIPE) as tar:
            content = tar.stdout.read(512)
            if not IS_CONTROL:
                position = submit_transfer(1)["position"]
                wait_until(lambda: position in read_positions("feed.jsonl"), 30, "the feed writes during the read")
            content += tar.stdout.read()
        with tarfile.open(fileobj=io.BytesIO(content)) as archive:
            positions = [json.loads(line)["position"] for line in archive.extractfile("feed.jsonl")]
        position = submit_transfer(1)["position"]
        wait_until(lambda: feed.poll() is not None or position in read_positions("feed.jsonl"), 30, "the feed writes")
        if feed.poll() is not None:
            if "--resume-from" not in feed.stderr.read():
                return ["the feed stopped"]
            stack.enter_context(start_command(*FEED_ARGUMENTS, f"--resume-from={len(positions)}"))
            wait_until(lambda: position in read_positions("feed.jsonl"), 30, "the resumed feed writes")
        positions += read_positions("feed.jsonl")
    missing_positions = sorted(set(range(position + 1)) - set(positions))
    return [] if positions == list(range(position + 1)) else [f"no file has the positions {missing_positions}"]


if __name__ == "__main__":
    run_case(find_faults)
