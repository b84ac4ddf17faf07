"""After a restore that drops a client's payment, its reads must reflect that payment or fail, and a renewal must fail.

The cluster is restored by the documented procedure, which restarts the gateway. The Python client keeps running.
With --control, the backup is taken after the payment.
"""

import contextlib
import json
from pathlib import Path

import attestlog
from case_support import IS_CONTROL, run_case
from connectors_support import restore_cluster, run_command, send_request, start_cluster, submit_transfer


def find_faults():
    with start_cluster() as status:
        url, token, faults = status["gateway_url"], status["token"], []
        client = attestlog.Client(
            attestlog.Genesis.load_file("cluster/genesis.json"), gateway_urls=[url], gateway_token=token
        )
        submit_transfer(1)
        if not IS_CONTROL:
            run_command("backup", "verifier-0", "--output=backup")
        receipt = client.submit_operation(attestlog.create_transfer(1, 2, 500)).receipt
        expected_balance = client.read_account(2).balance
        if IS_CONTROL:
            run_command("backup", "verifier-0", "--output=backup")
        restore_cluster(status)
        with contextlib.suppress(attestlog.LogDivergedError, attestlog.UnavailableError, attestlog.VerificationError):
            if (balance := client.read_account(2).balance) != expected_balance:
                faults.append(f"one client read the balance {expected_balance} and then {balance}, without an error")
        status_code = send_request(url, "/v1/receipts/renew", token, {"receipt": receipt.hex()})[0]
        if status_code != (expected_code := 200 if IS_CONTROL else 422):
            faults.append(f"the renewal of the payment's receipt got {status_code}, expected {expected_code}")
        Path("receipts").write_text(receipt.hex())
        result = run_command("renew", "receipt", "receipts", "--output=renewed", "--json", check=False)
        if json.loads(result.stdout)["still_valid_count"] != int(IS_CONTROL):
            faults.append(f"`renew` of the payment's receipt reports {result.stdout}")
        return faults


if __name__ == "__main__":
    run_case(find_faults)
