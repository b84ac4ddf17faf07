"""The rotation of an empty output must not make a feed repeat the file before it.

Each feed exits normally, and its output is rotated:

- `rename`: as logrotate's `create`, `compress` and `delaycompress` do with `compresscmd xz`.
- `copy`: copied to feed.jsonl.1, which a consumer then reads, and truncated.

The trigger is a second rotation before the feed runs again, which leaves an empty feed.jsonl.1. `--control` omits it.
"""

import lzma
import os
import shutil
from pathlib import Path

from case_support import IS_CONTROL, run_case
from connectors_support import read_positions, run_command, start_cluster, submit_transfer


def rotate_by_rename(output_path, rotated_path):
    if rotated_path.exists():
        rotated_path.with_suffix(".2.xz").write_bytes(lzma.compress(rotated_path.read_bytes()))
    output_path.rename(rotated_path)
    output_path.touch()


def rotate_by_copy(output_path, rotated_path):
    shutil.copyfile(output_path, rotated_path)
    os.truncate(output_path, 0)


def find_faults():
    faults = []
    with start_cluster():
        for name, rotate_output in [("rename", rotate_by_rename), ("copy", rotate_by_copy)]:
            Path(name).mkdir()
            output_path, rotated_path, positions = Path(name, "feed.jsonl"), Path(name, "feed.jsonl.1"), []
            for _ in range(3):
                submit_transfer(1)
            run_command("feed", f"--output={output_path}", "--once")
            for _ in range(1 if IS_CONTROL else 2):
                rotate_output(output_path, rotated_path)
                positions += read_positions(rotated_path)
            end_position = submit_transfer(1)["position"] + 1
            run_command("feed", f"--output={output_path}", "--once")
            positions += read_positions(output_path)
            if positions != list(range(end_position)):
                faults.append(f"{name}: the feed delivered the positions {positions}")
    return faults


if __name__ == "__main__":
    run_case(find_faults)
