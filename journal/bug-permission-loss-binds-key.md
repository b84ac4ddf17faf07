# A key stayed `unauthorized` after the permission was restored

**Found by** an argument in `operator-procedures.md`, and reproduced by the independent test of the guards at cf09303.

**How it showed.** A keyed `freeze` just after the gateway lost that permission was rejected for the whole key period.

**Cause.** The gateway polls its permissions every 500 ms, and the ledger bound the key on any rejection.

**Fix.** In protocol version 3, a permission that the mask has and the signer lacks binds no key. Clients look the key up after `unauthorized`, and
answer `pending` if it is unbound. The gateway reads its permissions freshly before operations that need more than `transfer`.

**Cost.** Freezes and limits wait for a fresh read. A keyed request whose signer lacks a permission is `pending`, and no longer `rejected`. A payment
without a key within those 500 ms has [its own fix](bug-permission-loss-uses-id.md).

**Test.** `tests/cases/guards/k21_permission_loss_window.py`. `crates/ledger/tests/ledger/key_renewal.rs`.

**Failed attempt.** A failed fresh read first refused the operation (`freeze_needs_fresh_read.py`). The polled entry now stands in for it after 2 s.
