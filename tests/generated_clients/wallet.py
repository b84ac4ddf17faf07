"""Pays, holds and reads through a package that openapi-python-client generated. Prints what the test checks."""

import json
import sys

from generated_client import AuthenticatedClient, models
from generated_client.api.default import (
    get_account,
    get_account_statement,
    get_hold,
    submit_operations,
    submit_transfers,
)

base_url, token, payer, payee, amount = sys.argv[1:]
client = AuthenticatedClient(base_url, token, httpx_args={"trust_env": False})


def submit_operation(key, operation):
    body = models.OperationRequest([operation])
    return submit_operations.sync(client=client, body=body, idempotency_key=f"{payer}-{key}").results[0]


fields = {"debit": payer, "credit": payee, "amount": amount}
transfers = [models.Transfer(**fields, idempotency_key=f"{payer}-pay")]
payment = submit_transfers.sync(client=client, body=models.TransferRequest(transfers)).results[0]
hold_operation = models.HoldOperation(**fields, kind=models.HoldOperationKind.HOLD, timeout_seconds=900)
hold_id = submit_operation("hold", hold_operation).id
hold = get_hold.sync(hold_id, client=client)
account = get_account.sync(payer, client=client)
capture = submit_operation(
    "capture", models.CaptureOperation(hold_id=hold_id, kind=models.CaptureOperationKind.CAPTURE)
)
statement = get_account_statement.sync(payee, client=client)
report = {
    "payment": payment.status,
    "hold": [hold.debit, hold.credit, hold.amount],
    "account": [account.id, account.balance, account.held, account.available],
    "captured": capture.amount,
    "statement": [statement.id, statement.balance],
}
print(json.dumps(report))
