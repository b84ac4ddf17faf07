"""Helpers for tests of stored proofs."""

import json
import shutil
import subprocess

from harness.cluster import GATEWAY


def raise_limit(cluster):
    """Starts an epoch with the same members."""
    max_holds = cluster.run_json("epoch", "status")["limits"]["max_holds"]
    cluster.run_command("epoch", "propose", f"--limit=max_holds={max_holds + 1}", "--output=proposal.json")
    cluster.run_command("epoch", "approve", "proposal.json", "--output=approval.json")
    cluster.run_command("epoch", "submit", "proposal.json", "approval.json")


def run_verify(cluster, document, kind="receipt", with_epoch_file=False):
    """Verifies `document` with the latest checkpoint, in a directory that holds only the genesis."""
    checkpoint = cluster.run_json("epoch", "status")["checkpoint"]
    directory = cluster.directory
    if not with_epoch_file:
        directory = cluster.working_directory / "auditor"
        directory.mkdir(exist_ok=True)
        shutil.copy(cluster.directory / "genesis.json", directory)
    options = ["--genesis", directory / "genesis.json", "--checkpoint", checkpoint, "--json"]
    command = [cluster.binary, "verify", kind, "-", *options]
    return subprocess.run(command, input=json.dumps(document), capture_output=True, text=True)


def get_verdict(cluster, document, kind="receipt", with_epoch_file=False):
    """Returns `valid`, `unconfirmed` or the error message."""
    result = run_verify(cluster, document, kind, with_epoch_file)
    report = json.loads(result.stdout or "{}")
    assert (result.returncode, report.get("valid", False)) in [(0, True), (1, False)], result
    return "valid" if report.get("valid") else report.get("status", result.stderr)


def renew_documents(cluster, documents, *options, kind="receipt"):
    """Returns the finished `attestlog renew` and the documents that it wrote."""
    input_path, output_path = (cluster.working_directory / name for name in ("stored.jsonl", "renewed.jsonl"))
    input_path.write_text("".join(f"{json.dumps(document)}\n" for document in documents))
    output_path.unlink(missing_ok=True)
    result = cluster.try_command("renew", kind, input_path, "--output", output_path, "--json", *options)
    assert output_path.exists(), result.stderr
    return result, [json.loads(line) for line in output_path.read_text().splitlines()]


def look_up_receipt(cluster, transfer_id, server=GATEWAY):
    return cluster.fetch_json(f"/v1/transfers/{transfer_id}?fresh=true", server=server)
