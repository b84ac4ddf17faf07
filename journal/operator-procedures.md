# Procedures that passed their tests and failed in use

## The problem

The tests ran the commands of the guides, but with a writable configuration directory and one plain transfer afterwards. So they missed two faults.
The printed rotation gave the gateway's new key neither `freeze` nor `limits`. And under its systemd unit the gateway could not store `epochs.bin`,
so a restart after the last genesis node had left found no member.

## A key with too few permissions

| Option | Verdict |
| --- | --- |
| Correct the list in the guide | It goes stale with the next permission. `signer add --permissions-of` copies the old key's instead. |
| Fail readiness | Gateways share the key, so the load balancer would stop all payments because freezes cannot work. A key may also be narrow on purpose. |
| Only report a problem | The ledger's `unauthorized` is final, and the idempotency key of a fraud freeze would keep it after the repair. |
| **Report it, and answer those operations with 503** | Nothing is submitted, so the backend's ordinary retry succeeds after the repair. |

Whether a transfer needs `debit-issuer` depends on the account. The gateway reads the payers only while the token allows that permission and the key lacks it.
It polls its signer every 500 ms, so an operation sent within that time after a permission is withdrawn can still be `unauthorized`.

## Where a service stores the epoch proofs

Making `/etc/attestlog` writable would let a compromised service replace `genesis.json`, `checkpoint` and `tokens.toml`. A `StateDirectory` would hide the proofs from
tools on the same machine. A service therefore uses its own subdirectory when the shared file is not writable, and every reader takes the longest of these files and verifies it.

## The tests

They derive directory modes from `ProtectSystem` and `ReadWritePaths` in the shipped units, and drop root's capabilities. That needs neither a running systemd nor mount namespaces.
It catches a file that is created or replaced outside the allowed paths, but not an append to an existing one. During each procedure a thread takes new wallets through every kind of operation,
and each must commit once.
