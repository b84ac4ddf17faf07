"""A feed whose output `gzip` compresses must continue after the last line of the compressed file.

The feed writes entries between gzip's last read and its deletion of the output; strace extends that interval to 3 s.
The trigger is that the compression takes over 60 s, as for a file of some gigabytes; strace delays gzip's first read of
the output. `--control` omits that delay.
"""

import gzip
import subprocess
import time
from pathlib import Path

from case_support import IS_CONTROL, run_case, wait_until
from connectors_support import read_positions, start_cluster, start_command, submit_transfer

REQUIREMENTS = ["strace"]
READ_DELAY = "1ms" if IS_CONTROL else "62s"


def find_faults():
    with start_cluster(), start_command("feed", "--output=feed.jsonl", stderr=None) as feed:
        submit_transfer(1)
        wait_until(lambda: read_positions("feed.jsonl"), 30, "the feed has an entry")
        paths = ["-P", "feed.jsonl", "-P", Path.cwd() / "feed.jsonl"]
        delays = [f"--inject=read:delay_enter={READ_DELAY}:when=1", "--inject=unlink,unlinkat:delay_enter=3s"]
        with subprocess.Popen(["strace", "-o", "/dev/null", *paths, *delays, "gzip", "feed.jsonl"]) as compression:
            while compression.poll() is None:
                submit_transfer(1)
                time.sleep(0.5)
        position = submit_transfer(1)["position"]
        wait_until(lambda: feed.poll() is not None or position in read_positions("feed.jsonl"), 30, "the feed writes")
        Path("rotated").write_bytes(gzip.decompress(Path("feed.jsonl.gz").read_bytes()))
        positions = read_positions("rotated", "feed.jsonl")
    lost_positions = sorted(set(range(positions[-1])) - set(positions))
    return [f"positions {lost_positions} are in no file"] if lost_positions else []


if __name__ == "__main__":
    run_case(find_faults)
