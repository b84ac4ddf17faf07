"""Times the client's public interface against a local cluster: python benchmark.py CLUSTER_DIRECTORY GATEWAY_URL"""

import itertools
import statistics
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from attestlog import Client, Genesis, Signer, Status, create_transfer


def measure_call(name: str, call: Callable[[], object], repeat_count: int = 3) -> None:
    wall_times, cpu_times = [], []
    for _ in range(repeat_count):
        wall_start, cpu_start = time.perf_counter(), time.process_time()
        call()
        wall_times.append(1000 * (time.perf_counter() - wall_start))
        cpu_times.append(1000 * (time.process_time() - cpu_start))
    wall, cpu = statistics.median(wall_times), statistics.median(cpu_times)
    print(f"{name:34} wall {wall:9.1f} ms (max {max(wall_times):9.1f})  CPU {cpu:9.1f} ms", flush=True)


def submit_transfers(client: Client, count: int) -> None:
    outcomes = client.submit_operations([create_transfer(1 + index % 99, 100, 1) for index in range(count)])
    if any(outcome.status is not Status.COMMITTED for outcome in outcomes):
        raise RuntimeError(f"not all of {count} transfers were committed")


def read_entries(client: Client, position: int, count: int) -> None:
    for _ in itertools.islice(client.follow_log(position), count):
        pass


def run_benchmark(directory: Path, gateway_url: str) -> None:
    genesis = Genesis.load_file(directory / "genesis.json")
    token = (directory / "client/token").read_text().strip()
    signer = Signer.load_file(genesis, directory / "client/operator.key")
    client = Client(genesis, gateway_urls=[gateway_url], gateway_token=token, signer=signer)
    start = client.read_head()
    measure_call("submit 1", partial(submit_transfers, client, 1), 100)
    measure_call("follow 100 blocks of 1", partial(read_entries, client, start.end_position, 100))
    measure_call("read_account", partial(client.read_account, 1), 100)
    measure_call("submit 20,000", partial(submit_transfers, client, 20_000))
    measure_call("follow 60,000", partial(read_entries, client, start.end_position + 100, 60_000))
    position = client.read_head().end_position
    measure_call("submit 250", partial(submit_transfers, client, 250), 40)
    measure_call("follow 40 blocks of 250", partial(read_entries, client, position, 10_000))
    block_count = client.read_head().height - start.height
    measure_call(f"verify_chain of about {block_count} blocks", partial(client.verify_chain, start))


if __name__ == "__main__":
    run_benchmark(Path(sys.argv[1]), sys.argv[2])
