"""Seeded sequences of the operator's procedures, on real processes with unequal stakes and under load.

After each step the cluster must commit, no server may serve a block or payment of a replaced log, and every
acknowledged payment must be at its position on a node or in an archive. Only `restore_cluster` may lose payments:
those above the height that `recover --accept-risk` printed. At the end, every backup must restore a running cluster.

A seed fixes the steps and their arguments, but not the timing. ATTESTLOG_SEQUENCE_SEEDS selects the seeds, and
ATTESTLOG_SEQUENCE_SKIP names steps to leave out. Both are lists with commas. ATTESTLOG_SEQUENCE_ACCOUNTS sets the
number of accounts.
"""

import json
import os
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from pathlib import Path
from subprocess import DEVNULL

import pytest
from local_cluster import make_transfer, start_cluster
from retention_settings import format_archives, format_retention

from harness.cluster import GATEWAY, HarnessError, wait_until

SEEDS = [int(seed) for seed in os.environ.get("ATTESTLOG_SEQUENCE_SEEDS", "1,2,3").split(",")]
SKIPPED_STEPS = os.environ.get("ATTESTLOG_SEQUENCE_SKIP", "").split(",")
ACCOUNT_COUNT = int(os.environ.get("ATTESTLOG_SEQUENCE_ACCOUNTS", "100"))
STEP_COUNT = 16
STEP_WEIGHTS = {
    "back_up_node": 3,
    "back_up_during_epoch_change": 1,
    "change_stake": 2,
    "rekey_nodes": 2,
    "add_node": 2,
    "remove_node": 2,
    "change_epoch_without_node": 1,
    "enable_retention": 3,
    "wipe_nodes": 2,
    "restore_node": 3,
    "recover_verifiers": 3,
    "recover_during_epoch_change": 2,
    "wipe_during_epoch_change": 2,
    "crash_cluster": 1,
    "restore_cluster": 3,
    "start_on_old_disk": 3,
    "start_on_replaced_disk": 4,
    "restore_replaced_backup": 4,
}
MAX_BACKUP_COUNT = 3
MIN_NODE_COUNTS = {"verifier": 4, "sequencer": 2, "observer": 1}
STAKE_CHOICES = ["3,2,2,2,1", "4,3,3,2,1", "5,2,2,1", "10,1,1,1", "30,30,29,10,1"]
TIMEOUT = 60
# A node on a replaced log may stay unready for good. This bounds the wait for its repair.
REPAIR_TIMEOUT = 10
OPENING_BALANCE = 1_000_000
PAYER, PAYEE = 1, 2


@dataclass(frozen=True)
class Payment:
    id: str
    position: int
    height: int


@dataclass
class Log:
    """What clients saw of one log. A restore of the cluster forks a new one at `base_height`."""

    base_height: int = 0
    payments: list[Payment] = field(default_factory=list)
    block_hashes: dict[int, str] = field(default_factory=dict)

    def fork_at(self, height):
        payments = [payment for payment in self.payments if payment.height <= height]
        return Log(height, payments, {key: value for key, value in self.block_hashes.items() if key <= height})

    def record_block(self, height, block_hash):
        expected_hash = self.block_hashes.get(height, block_hash)
        assert block_hash == expected_hash, f"height {height} has the hashes {expected_hash} and {block_hash}"
        if height > self.base_height:
            self.block_hashes[height] = block_hash


@dataclass
class Backup:
    """`directory` holds the backup with the archive's objects as `log`, and the cluster directory as `cluster`."""

    directory: Path
    source: str
    log: Log
    height: int
    members: dict[str, dict]
    has_restored_cluster: bool = False


@dataclass
class OldDisk:
    """A data directory whose blocks are all in `log` up to `height`."""

    directory: Path
    source: str
    log: Log
    height: int


class OperatorSequence:
    """Each name in STEP_WEIGHTS is a method, which returns False if the step does not apply to the current state."""

    def __init__(self, cluster, generator):
        self.cluster, self.generator = cluster, generator
        self.logs, self.backups, self.old_disks = [Log()], [], []
        self.path_indexes = count()
        # Every node reads it, and those with a retention write it.
        self.archive = cluster.working_directory / "archive"
        self.load_lock = threading.Lock()
        # The low value makes a lagging node sync the state instead of replaying.
        self.max_replay_entries = generator.choice([5_000, 2_000_000])
        self.load_members()

    @property
    def log(self):
        return self.logs[-1]

    # Access to the cluster

    def run_command(self, *arguments):
        print("  attestlog", *arguments)
        return self.cluster.run_command(*arguments)

    def send_request(self, server, path, body=None, timeout=20):
        """Returns the status code, which is 0 after a transport error, and the reply."""
        client = self.cluster.create_client(server, timeout)
        with closing(client.connection):
            return client.send_request(path, body)

    def fetch_json(self, server, path):
        def try_fetch():
            status_code, reply = self.send_request(server, path)
            return status_code == 200 and reply

        return wait_until(try_fetch, f"{server} answers {path}", TIMEOUT)

    def load_members(self):
        self.members = {node["name"]: node for node in self.cluster.run_json("epoch", "status")["nodes"]}
        vars(self.cluster).pop("addresses", None)

    def list_names(self, *roles):
        return [name for name, node in self.members.items() if node["role"] in roles]

    def sum_stake(self, names):
        return sum(self.members[name]["stake"] for name in names)

    def is_below_third(self, names):
        return 3 * self.sum_stake(names) < self.sum_stake(self.members)

    def shuffle_names(self, names):
        return self.generator.sample(list(names), len(names))

    def choose_small_node(self):
        return self.generator.choice([name for name in self.members if self.is_below_third([name])])

    def create_path(self, prefix):
        return self.cluster.working_directory / f"{prefix}-{next(self.path_indexes)}"

    def get_data_directory(self, name):
        return self.cluster.directory / "data" / name

    def has_retention(self, name):
        return "retention" in self.cluster.get_node_path(name, "node.toml").read_text()

    def is_replaced(self, copy):
        return self.log.block_hashes.get(copy.height) != copy.log.block_hashes[copy.height]

    def write_settings(self, name, has_retention=False):
        settings = {
            "worker_threads": 1,
            "tuning.snapshot_interval_entries": 5_000,
            "tuning.max_replay_entries": self.max_replay_entries,
        }
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in settings.items()]
        archives = [self.archive]
        lines.append(format_retention("1s", archives, is_writer=True) if has_retention else format_archives(archives))
        self.cluster.get_node_path(name, "node.toml").write_text("".join(lines))

    def start_servers(self, *names):
        for name in names:
            self.run_command("cluster", "start", name)

    def kill_servers(self, *names):
        print("  kill", *names)
        self.cluster.kill_nodes(*self.cluster.get_pids().keys() & names)

    def change_members(self, *arguments):
        self.run_command("cluster", *arguments, f"--timeout={TIMEOUT}s")
        self.load_members()

    def describe_servers(self):
        fields = ["ready", "voting", "epoch", "height", "history_start_height", "history_safe", "problems"]
        statuses = {name: self.cluster.get_status(name) for name in [*self.members, GATEWAY]}
        return "\n".join(
            f"{name}: { {key: status[key] for key in fields if key in status} }" for name, status in statuses.items()
        )

    # Payments

    def submit_payments(self):
        """Returns the acknowledged payments of one request. No id is sent twice, so a lost payment cannot return."""
        transfers = [make_transfer(PAYER, PAYEE, 1) for _ in range(3)]
        status_code, reply = self.send_request(GATEWAY, "/v1/transfers", {"transfers": transfers})
        results = reply["results"] if status_code == 200 else []
        payments = [Payment(it["id"], it["position"], it["height"]) for it in results if it["status"] == "committed"]
        self.log.payments.extend(payments)
        return payments

    @contextmanager
    def run_load(self):
        is_stopped = threading.Event()

        def send_load():
            while not is_stopped.wait(0.02):
                with self.load_lock:
                    self.submit_payments()

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(send_load)
            try:
                yield
            finally:
                is_stopped.set()
            future.result()

    def commit_block(self):
        """Commits payments, records their block's hash, and returns its height."""
        height = wait_until(self.submit_payments, "a payment commits", TIMEOUT)[-1].height
        self.log.record_block(height, self.fetch_json(GATEWAY, f"/v1/blocks/{height}")["hash"])
        return height

    # Steps

    def back_up_node(self):
        if len(self.backups) == MAX_BACKUP_COUNT:
            return False
        names, directory = self.shuffle_names(self.members), self.create_path("backup")
        name = wait_until(lambda: next(filter(self.has_whole_log, names), None), "a node holds every block", TIMEOUT)
        acknowledged_height = self.commit_block()
        height = wait_until(partial(self.back_up_with_archive, name, directory / "log"), "a backup is whole", TIMEOUT)
        self.run_command("audit", "--archive", directory / "log", "--replay")
        assert height >= acknowledged_height, f"the backup of {name} lacks blocks that were final at its start"
        self.log.record_block(height, self.fetch_json(GATEWAY, f"/v1/blocks/{height}")["hash"])
        # docs/membership.md says to delete `epochs.bin` when the cluster is restored.
        ignore = shutil.ignore_patterns("data", "epochs.bin", "next-epoch.json", "output.log", "pid", "*.tmp", ".*")
        shutil.copytree(self.cluster.directory, directory / "cluster", ignore=ignore)
        self.backups.append(Backup(directory, name, self.log, height, self.members))

    def back_up_during_epoch_change(self):
        if len(self.backups) == MAX_BACKUP_COUNT:
            return False
        with self.run_epoch_change("--limit", f"max_clock_skew_ms={1001 + next(self.path_indexes)}"):
            self.back_up_node()

    def change_stake(self):
        name = self.generator.choice(self.list_names("verifier"))
        self.change_members("set-stake", name, self.generator.randint(1, self.sum_stake(self.members)))

    def rekey_nodes(self, candidates=None):
        names = self.shuffle_names(candidates or self.members)[: self.generator.randint(1, len(self.members))]
        self.change_members("rekey", *names)
        self.wait_for_key_promotion()

    def add_node(self):
        role = self.generator.choice(["verifier", *MIN_NODE_COUNTS])
        stake = self.generator.randint(1, self.sum_stake(self.members))
        self.change_members("add", f"--role={role}", *([f"--stake={stake}"] if role == "verifier" else []))

    def remove_node(self):
        roles = [role for role, min_count in MIN_NODE_COUNTS.items() if len(self.list_names(role)) > min_count]
        if not roles:
            return False
        self.change_members("remove", self.generator.choice(self.list_names(*roles)))

    def change_epoch_without_node(self):
        # An activation needs five sixths of the stake and two sequencers.
        max_stake = self.sum_stake(self.members) // 6
        names = [name for name in self.list_names("verifier", "observer") if self.sum_stake([name]) <= max_stake]
        name = self.generator.choice(names)
        self.kill_servers(name)
        self.rekey_nodes([other for other in self.members if other != name])
        self.start_servers(name)

    def enable_retention(self):
        candidates = [name for name in self.members if not self.has_retention(name)]
        if not candidates:
            return False
        names = self.shuffle_names(candidates)[: self.generator.randint(1, len(candidates))]
        for name in names:
            self.run_command("cluster", "stop", name)
            self.write_settings(name, has_retention=True)
            self.start_servers(name)
        wait_until(
            lambda: all(self.cluster.get_status(name).get("history_start_height", 0) > 1 for name in names),
            f"{names} have pruned a segment",
            TIMEOUT,
        )

    def wipe_nodes(self):
        names = [self.choose_small_node()]
        for name in self.shuffle_names(self.members)[:2]:
            if name not in names and self.is_below_third([*names, name]):
                names.append(name)
        self.kill_servers(*names)
        directories = {name: self.get_data_directory(name).rename(self.create_path("disk")) for name in names}
        self.start_servers(*names)
        height = self.commit_block()
        for name, directory in directories.items():
            # docs/operations.md forbids starting a verifier on an older copy of its data directory.
            if name in self.list_names("verifier"):
                shutil.rmtree(directory)
            else:
                self.old_disks.append(OldDisk(directory, name, self.log, height))

    def restore_node(self):
        backups = [backup for backup in self.backups if not self.is_replaced(backup)]
        if not backups:
            return False
        name = self.choose_small_node()
        self.kill_servers(name)
        self.replace_disk(name, self.generator.choice(backups))
        self.start_servers(name)

    def recover_verifiers(self):
        """A third of the stake or more loses its disks. The other nodes keep running, so no payment may be lost."""
        verifiers = self.shuffle_names(self.list_names("verifier"))
        min_count = next(size for size in count(1) if not self.is_below_third(verifiers[:size]))
        names = verifiers[: self.generator.randint(min_count, len(verifiers))]
        backups = [backup for backup in self.backups if not self.is_replaced(backup)]
        self.kill_servers(*names)
        for name in names:
            self.replace_disk(name, self.generator.choice([None, *backups]))
        self.start_servers(*names)
        self.recover_quorum(names)

    def recover_during_epoch_change(self):
        with self.run_epoch_change(*self.prepare_rekey()):
            self.recover_verifiers()

    def wipe_during_epoch_change(self):
        with self.run_epoch_change(*self.prepare_rekey()):
            self.wipe_nodes()

    def crash_cluster(self):
        """Kills every process while the nodes still catch up from the preceding fault."""
        self.generator.choice([self.wipe_nodes, self.restore_node, self.recover_verifiers, self.add_node])()
        self.kill_servers(*self.members, GATEWAY)
        self.start_servers(*self.shuffle_names(self.members), GATEWAY)

    def restore_cluster(self, backup=None):
        """Every machine is lost. One data directory is found again later."""
        if not self.backups:
            return False
        backup = backup or self.generator.choice(self.backups)
        with self.load_lock:
            name, height = self.choose_small_node(), self.wait_until_healthy()
            self.kill_servers(*self.cluster.get_pids())
            directory = self.get_data_directory(name).rename(self.create_path("disk"))
            self.old_disks.append(OldDisk(directory, name, self.log, height))
            shutil.rmtree(self.cluster.directory / "data")
            shutil.rmtree(self.archive, ignore_errors=True)
            self.cluster.directory.rename(self.create_path("lost-cluster"))

            shutil.copytree(backup.directory / "cluster", self.cluster.directory)
            vars(self.cluster).pop("addresses", None)
            shutil.copytree(backup.directory / "log", self.archive)
            self.members = backup.members
            for name in self.members:
                self.replace_disk(name, backup)
            self.start_servers(*self.members)
            heights = self.recover_quorum(self.shuffle_names(self.list_names("verifier")))
            assert set(heights) == {backup.height}, f"recover printed {heights} for a backup of height {backup.height}"
            self.logs.append(backup.log.fork_at(backup.height))
            self.start_servers(GATEWAY)
        self.commit_block()
        # The backup may end between the scheduling of a change and its activation.
        self.wait_for_activation()
        backup.has_restored_cluster = True

    def start_on_old_disk(self):
        if not (name := self.install_old_disk(is_replaced=False)):
            return False
        self.start_servers(name)

    def start_on_replaced_disk(self):
        if not (name := self.install_old_disk(is_replaced=True)):
            return False
        self.start_on_replaced_log(name)

    def restore_replaced_backup(self):
        backups = [backup for backup in self.backups if self.is_replaced(backup)]
        if not backups:
            return False
        name, backup = self.choose_small_node(), self.generator.choice(backups)
        self.kill_servers(name)
        # `restore` may refuse this backup.
        with suppress(HarnessError):
            self.replace_disk(name, backup)
        self.start_on_replaced_log(name)

    # Parts of steps

    def back_up_with_archive(self, name, output):
        """Brings a copy of the archive up to the node's head. Returns that height, unless it pruned in between."""
        shutil.rmtree(output, ignore_errors=True)
        # A writer renames its temporary files meanwhile.
        with suppress(FileNotFoundError):
            shutil.copytree(self.archive, output, ignore=shutil.ignore_patterns("*#*"))
        result = self.cluster.try_command("backup", name, "--output", output, "--json")
        assert result.returncode == 0 or (self.has_retention(name) and "lacks heights" in result.stderr), result.stderr
        summary = json.loads(result.stdout or "{}")
        return summary.get("first_height") == 1 and summary["height"]

    def prepare_rekey(self):
        """Returns the options of `epoch propose` for one node's new key."""
        name = self.generator.choice(list(self.members))
        return "--rekey", f"{name}={self.run_command('keygen', '--next', '--name', name).strip()}"

    def wait_for_key_promotion(self):
        paths = [self.cluster.get_node_path(name, "next.key") for name in self.members]
        wait_until(lambda: not any(map(Path.exists, paths)), "each next.key has replaced its node.key", TIMEOUT)

    def wait_for_activation(self):
        def is_activated():
            result = self.cluster.try_command("epoch", "status", "--json")
            return result.returncode == 0 and json.loads(result.stdout)["scheduled"] is None

        wait_until(is_activated, "the gateway has completed the scheduled change", TIMEOUT)
        self.wait_for_key_promotion()

    @contextmanager
    def run_epoch_change(self, *changes):
        """Schedules a change that keeps names and stakes. The gateway activates it during or after the context."""
        proposal, approval = self.create_path("proposal"), self.create_path("approval")
        self.run_command("epoch", "propose", *changes, "--output", proposal)
        self.run_command("epoch", "approve", proposal, "--output", approval)
        self.run_command("epoch", "submit", proposal, approval, "--no-wait")
        # This command activates the change sooner than the gateway does. A fault may make it fail.
        process = self.cluster.start_command("epoch", "submit", proposal, approval, stdout=DEVNULL, stderr=DEVNULL)
        yield
        self.wait_for_activation()
        process.kill()

    def replace_disk(self, name, backup=None):
        shutil.rmtree(self.get_data_directory(name), ignore_errors=True)
        if backup:
            self.run_command("restore", name, "--input", backup.directory / "log")

    def install_old_disk(self, is_replaced):
        """Returns the name of the stopped node that has an old disk now, or None if no disk qualifies."""
        disks = [disk for disk in self.old_disks if disk.source in self.members and self.is_below_third([disk.source])]
        disks = [disk for disk in disks if self.is_replaced(disk) == is_replaced]
        if not disks:
            return None
        disk = self.generator.choice(disks)
        self.old_disks.remove(disk)
        self.kill_servers(disk.source)
        self.replace_disk(disk.source)
        disk.directory.rename(self.get_data_directory(disk.source))
        return disk.source

    def recover_quorum(self, amnesiacs):
        """Approves for `amnesiacs`, and for other verifiers until a quorum has. Returns the printed heights."""
        names, heights = [*(name for name in self.list_names("verifier") if name not in amnesiacs), *amnesiacs], []
        report = {"is_complete": False}
        while not report["is_complete"]:
            name = names.pop()
            self.run_command("cluster", "stop", name)
            # The nodes name the archive before any of them writes it.
            options = [] if (self.archive / "archive.json").exists() else ["--without-archives"]
            report = json.loads(self.run_command("recover", name, "--accept-risk", "--json", *options))
            # It may also name the nodes that the latest epoch removed.
            assert not self.members.keys() & report["unreachable_nodes"], f"recover omits running nodes: {report}"
            heights.append(report["height"])
            self.start_servers(name)
        return heights

    def start_on_replaced_log(self, name):
        """The node may repair itself, exit or stay unready, and its peers may stop and report a fork.

        No server may serve the replaced log meanwhile. Emptying that one disk and a restart must repair the cluster.
        """
        height = self.commit_block()
        print("  attestlog cluster start", name)
        self.cluster.try_command("cluster", "start", name)

        def has_settled():
            self.check_replaced_logs([name, GATEWAY])
            return self.is_healthy(name, height) or name not in self.cluster.get_pids()

        with suppress(HarnessError):
            wait_until(has_settled, f"{name} is repaired or has exited", REPAIR_TIMEOUT)
        self.check_replaced_logs([*self.members, GATEWAY])
        is_repaired = self.is_healthy(name, height)
        if not all(self.is_healthy(member, height) for member in self.members):
            self.kill_servers(*self.members, GATEWAY)
            if not is_repaired:
                self.replace_disk(name)
                # The node may have stored a replaced epoch's proof in the directory that all nodes share.
                (self.cluster.directory / "epochs.bin").unlink(missing_ok=True)
            self.start_servers(*self.members, GATEWAY)

    # Checks

    def is_healthy(self, name, min_height):
        status = self.cluster.get_status(name)
        is_voting = status.get("voting") or name not in self.list_names("verifier")
        return bool(status.get("ready") and is_voting and status["history_safe"] and status["height"] >= min_height)

    def wait_until_healthy(self):
        """Returns the height of a new block that every node holds."""
        height = self.commit_block()
        description = f"every node is ready, voting and history_safe at height {height}"
        wait_until(lambda: all(self.is_healthy(name, height) for name in self.members), description, TIMEOUT)
        return height

    def check_replaced_logs(self, servers):
        blocks = {block for log in self.logs for block in log.block_hashes.items()} - self.log.block_hashes.items()
        lost_payments = {payment for log in self.logs[:-1] for payment in log.payments} - set(self.log.payments[:])
        lost_ids = sorted(payment.id for payment in lost_payments)
        forbidden_replies = [(f"/v1/blocks/{height}", "hash", block_hash) for height, block_hash in sorted(blocks)]
        forbidden_replies += [(f"/v1/transfers/{it}", "status", "committed") for it in lost_ids[:2] + lost_ids[-2:]]

        def check_reply(server, path, key, forbidden_value):
            # A server that is not ready, or lacks the height, would wait 5 s before it refuses.
            _, reply = self.send_request(server, f"{path}?min_height=0", timeout=1)
            assert reply.get(key) != forbidden_value, f"{server} answers {path} from a replaced log"

        with ThreadPoolExecutor(16) as executor:
            futures = [executor.submit(check_reply, server, *it) for server in servers for it in forbidden_replies]
        for future in futures:
            future.result()

    def holds_every_block(self, name):
        return self.fetch_json(name, "/v1/status")["history_start_height"] <= 1

    def has_whole_log(self, name):
        """Returns whether the archive and the node's data directory together hold every block."""
        start_height = self.fetch_json(name, "/v1/status")["history_start_height"]
        if start_height <= 1:
            return True
        result = self.cluster.try_command("audit", "--archive", self.archive, "--json")
        if result.returncode:
            return False
        audit = json.loads(result.stdout)
        status_code, block = self.send_request(name, f"/v1/blocks/{audit['height']}")
        assert status_code != 200 or block["hash"] == audit["chain_head"], f"{self.archive} holds another log"
        return status_code == 200 and audit["height"] + 1 >= start_height

    def check_history(self):
        """If one node without retention holds every block, all such nodes must backfill from it."""
        for name in self.members:
            wait_until(partial(self.has_whole_log, name), f"{name} or the archive holds every block", TIMEOUT)
        names = [name for name in self.members if not self.has_retention(name)]
        for name in names if any(map(self.holds_every_block, names)) else []:
            wait_until(partial(self.holds_every_block, name), f"{name} holds every block", TIMEOUT)

    def check_node_blocks(self, name):
        for height, expected_hash in self.log.block_hashes.items():
            status_code, block = self.send_request(name, f"/v1/blocks/{height}")
            assert status_code != 200 or block["hash"] == expected_hash, f"{name} has another block at height {height}"

    def check_node_payments(self, name, payments):
        """Each of `payments`, which are ordered by position, must be at its position if the node holds its height."""
        remaining = list(payments)

        def check_next_page():
            start_height = self.fetch_json(name, "/v1/status")["history_start_height"]
            remaining[:] = [payment for payment in remaining if payment.height >= start_height]
            if remaining:
                _, page = self.send_request(name, f"/v1/log?from={remaining[0].position}&limit=10000")
                entries = {entry["position"]: entry for entry in page.get("entries", [])}
                for payment in remaining:
                    if entry := entries.get(payment.position):
                        actual = (entry["id"], entry["height"], entry["status"])
                        assert actual == (payment.id, payment.height, "committed"), f"{name} has replaced {payment}"
                remaining[:] = [payment for payment in remaining if payment.position not in entries]
            return not remaining

        wait_until(check_next_page, f"{name} serves every acknowledged payment that it retains", TIMEOUT)

    def check_cluster(self):
        height = self.wait_until_healthy()
        payments = sorted((it for it in self.log.payments[:] if it.height <= height), key=lambda it: it.position)
        self.check_history()
        for name in self.members:
            self.check_node_blocks(name)
            self.check_node_payments(name, payments)
        self.check_replaced_logs([*self.members, GATEWAY])
        balance = int(self.fetch_json(GATEWAY, f"/v1/accounts/{PAYEE}")["balance"])
        assert balance >= OPENING_BALANCE + len(payments), f"account {PAYEE} lacks acknowledged payments"

    def try_step(self, step):
        print(step)
        return getattr(self, step)() is not False

    def run_steps(self):
        self.run_command("cluster", "down")
        for name in self.members:
            self.write_settings(name)
        self.run_command("cluster", "up")
        weights = {step: weight for step, weight in STEP_WEIGHTS.items() if step not in SKIPPED_STEPS}
        with self.run_load():
            self.check_cluster()
            for _ in range(STEP_COUNT):
                while not self.try_step(*self.generator.choices(list(weights), list(weights.values()))):
                    print("  does not apply")
                self.check_cluster()
            self.back_up_node()
            for backup in reversed(self.backups):
                if not backup.has_restored_cluster and "restore_cluster" in weights:
                    print(f"restore_cluster from {backup.directory.name}")
                    self.restore_cluster(backup)
                    self.check_cluster()
            # These steps need an earlier restore, so the random order alone seldom reaches them.
            for step in ["start_on_replaced_disk", "restore_replaced_backup"]:
                if step in weights and self.try_step(step):
                    self.check_cluster()


@pytest.mark.parametrize("seed", SEEDS)
def test_operator_sequence_keeps_payments_and_backups(tmp_path, seed):
    generator = random.Random(seed)
    stakes = generator.choice(STAKE_CHOICES)
    print(f"seed {seed}, stakes {stakes}")
    topology = ["--sequencers=2", "--observers=1", f"--stakes={stakes}", f"--accounts={ACCOUNT_COUNT}"]
    # Retention keeps the id window, so only a short one lets nodes prune within seconds.
    with start_cluster(tmp_path, *topology, "--id-window-after=4s", "--id-window-before=1s") as cluster:
        sequence = OperatorSequence(cluster, generator)
        try:
            sequence.run_steps()
        except (AssertionError, HarnessError) as error:
            error.add_note(sequence.describe_servers())
            raise
