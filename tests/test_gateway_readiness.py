"""A gateway is ready only while a sequencer that it reaches works."""

import shutil
import tomllib

from local_cluster import SMALL_CLUSTER_OPTIONS, make_transfer, start_cluster

from harness.cluster import GATEWAY, wait_until


def test_gateway_is_not_ready_while_its_only_sequencer_is_paused(tmp_path):
    def get_probe():
        return cluster.send_request("/health/ready")

    with start_cluster(tmp_path, *SMALL_CLUSTER_OPTIONS) as cluster:
        directory = tmp_path / "gateway-host"
        shutil.copytree(cluster.directory, directory, ignore=shutil.ignore_patterns("data", "nodes", "*.pid"))
        path = directory / "addresses.toml"
        address = tomllib.loads(path.read_text())["nodes"]["sequencer-1"]["client"]
        path.write_text(path.read_text().replace(address, f"127.0.0.1:{cluster.base_port + 99}"))
        with cluster.replace_process(GATEWAY, command=[cluster.binary, GATEWAY, "--dir", directory]):
            wait_until(lambda: get_probe()[0] == 200, "the gateway is ready")
            with cluster.pause_process("sequencer-0"):
                wait_until(lambda: "no_sequencer" in get_probe()[1].get("detail", ""), "the probe fails", 30)
                assert "sequencer-0" in cluster.fetch_status(GATEWAY)["problem"]
            wait_until(lambda: get_probe()[0] == 200, "the gateway is ready again")
            assert cluster.submit_transfers(make_transfer(1, 2, 3))[0]["status"] == "committed"
