"""Runs a command, kills the processes that outlive it, and writes the CPU seconds of all of them to a file.

Usage: supervisor.py CPU_TIME_PATH COMMAND...

`cluster up` exits before its nodes, so only a subreaper is charged for their CPU time.
"""

import ctypes
import os
import resource
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36


def list_child_pids() -> list[int]:
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if int((path / "stat").read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                pids.append(int(path.name))
    return pids


def supervise_command(cpu_time_path: Path, command: list[str]) -> int:
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "prctl(PR_SET_CHILD_SUBREAPER) failed")
    # The command gets the terminal's signal too. Unlike SIG_IGN, a handler is not inherited.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: None)
    process = subprocess.Popen(command)
    while (exited_child := os.wait())[0] != process.pid:
        pass
    while pids := list_child_pids():
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        os.wait()
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_time_path.write_text(str(usage.ru_utime + usage.ru_stime))
    exit_code = os.waitstatus_to_exitcode(exited_child[1])
    return exit_code if exit_code >= 0 else 128 - exit_code


if __name__ == "__main__":
    sys.exit(supervise_command(Path(sys.argv[1]), sys.argv[2:]))
