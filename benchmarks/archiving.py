"""Measures archiving, and the payments' latency beside it, in turns with and without archives.

`backlog`: the only verifier, on half of the cores, archives a log that `bench` has written before.
`steady`: four verifiers, a sequencer and an observer share all cores and prune. The observer writes, and all read back.
"""

import argparse
import json
import os
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

from harness.cluster import Cluster, wait_until

FILL_RATE = 750_000


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python3 -m benchmarks.archiving", description=__doc__)
    parser.add_argument("scenario", choices=["backlog", "steady"])
    parser.add_argument("binary", type=Path)
    parser.add_argument("directory", type=Path, help="a new one, which is deleted at the end")
    parser.add_argument("--bucket", action="append", default=[], help="s3://BUCKET/PREFIX; by default two directories")
    parser.add_argument("--transfers", type=int, default=30_000_000, help="of the backlog (%(default)s)")
    parser.add_argument("--rate", type=int, default=25_000, help="(%(default)s)")
    parser.add_argument("--seconds", type=int, default=8, help="of each turn (%(default)s)")
    parser.add_argument("--repeats", type=int, default=3, help="(%(default)s)")
    parser.add_argument("--base-port", type=int, default=7400, help="(%(default)s)")
    return parser


def read_archive_metric(cluster: Cluster, name: str, metric: str) -> list[float]:
    url = f"http://{cluster.get_http_address(name)}/metrics"
    request = Request(url, headers={"Authorization": f"Bearer {cluster.token}"})
    with build_opener(ProxyHandler({})).open(request) as response:
        return list(
            map(float, re.findall(rf"^attestlog_archive_{metric}\{{.*\}} (\S+)$", response.read().decode(), re.M))
        )


def write_settings(cluster: Cluster, name: str, settings: dict[str, object]) -> None:
    lines = [f"{key} = {json.dumps(value)}\n" for key, value in settings.items()]
    (cluster.directory / "nodes" / name / "node.toml").write_text("".join(lines))


def list_locations(arguments: argparse.Namespace, repeat_index: int) -> list[str]:
    shutil.rmtree(arguments.directory / "archives", ignore_errors=True)
    parents = arguments.bucket or [arguments.directory / "archives" / name for name in ["first", "second"]]
    return [f"{parent}/{repeat_index}" for parent in parents]


def measure_latency(cluster: Cluster, arguments: argparse.Namespace) -> str:
    report = cluster.run_json("bench", f"--rate={arguments.rate}", f"--duration={arguments.seconds}s", "--no-stages")
    return ", ".join(f"{key} {report[key]:.1f}" for key in ["final_per_second", "p50_ms", "p99_ms"])


def measure_backlog(cluster: Cluster, arguments: argparse.Namespace) -> None:
    cores, writer = sorted(os.sched_getaffinity(0)), "verifier-0"
    half, quarter = len(cores) // 2, len(cores) // 4

    def restart_nodes(settings: dict[str, object]) -> None:
        cluster.run_command("cluster", "down")
        write_settings(cluster, writer, settings)
        write_settings(cluster, "sequencer-0", {})
        # A child inherits the affinity.
        for name, node_cores in [("sequencer-0", cores[half:-quarter]), (writer, cores[:half])]:
            os.sched_setaffinity(0, node_cores)
            cluster.run_command("cluster", "start", name)
        os.sched_setaffinity(0, cores[-quarter:])
        wait_until(lambda: cluster.get_status(writer).get("voting"), "the verifier votes")

    restart_nodes({})
    cluster.run_command(
        "bench", f"--rate={FILL_RATE}", f"--duration={arguments.transfers // FILL_RATE}s", "--no-stages"
    )
    position = cluster.get_status(writer)["next_position"] - 2**20
    last_height = cluster.create_client(writer).send_request(f"/v1/log?from={position}&limit=1")[1]["entries"][0][
        "height"
    ]
    for repeat_index in range(arguments.repeats):
        restart_nodes({})
        print(f"without archives: {measure_latency(cluster, arguments)}", flush=True)
        cluster.run_command("cluster", "down")
        locations, start_time = list_locations(arguments, repeat_index), time.monotonic()
        restart_nodes({"archives": locations, "writes_archives": True})
        start_seconds = time.monotonic() - start_time
        with ThreadPoolExecutor() as pool:
            latency = pool.submit(measure_latency, cluster, arguments)
            wait_until(lambda: min(read_archive_metric(cluster, writer, "height")) >= last_height, "all is archived")
            seconds = time.monotonic() - start_time
        print(f"with archives: {latency.result()}; {position} transfers into each of {len(locations)}", end=" ")
        print(
            f"in {seconds:.1f} s, of which {start_seconds:.1f} s before the load: {position / seconds:.0f}/s",
            flush=True,
        )


def measure_steady_state(cluster: Cluster, arguments: argparse.Namespace) -> None:
    locations = list_locations(arguments, 0)
    for _ in range(arguments.repeats):
        for archives in [[], locations]:
            cluster.run_command("cluster", "down")
            for name in cluster.node_names:
                settings = {"archives": archives, "writes_archives": bool(archives) and name == "observer-0"}
                retention = {"retention": "4s", "min_archive_count": 0} if archives else {}
                write_settings(cluster, name, settings | retention | {"worker_threads": 2})
            cluster.run_command("cluster", "up")
            # The turn without archives has left a backlog.
            wait_until(
                lambda: all(
                    max(read_archive_metric(cluster, name, "lag_seconds"), default=0) < 6 for name in cluster.node_names
                ),
                "the archives are current",
            )
            time.sleep(2)
            latency = measure_latency(cluster, arguments)
            read_bytes = sum(read_archive_metric(cluster, "verifier-0", "read_bytes"))
            print(f"{len(archives)} archives: {latency}; a verifier has read {read_bytes / 1e6:.0f} MB", flush=True)


def main() -> None:
    arguments = create_parser().parse_args()
    arguments.directory = arguments.directory.resolve()
    arguments.directory.mkdir()
    cluster, is_backlog = (
        Cluster(arguments.directory / "cluster", arguments.binary.resolve()),
        arguments.scenario == "backlog",
    )
    counts = ["--verifiers=1", "--observers=0"] if is_backlog else ["--verifiers=4", "--observers=1"]
    try:
        cluster.run_command(
            "cluster", "up", "--sequencers=1", *counts, "--accounts=1000000", f"--base-port={arguments.base_port}"
        )
        (measure_backlog if is_backlog else measure_steady_state)(cluster, arguments)
    finally:
        cluster.try_command("cluster", "down")
        shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
