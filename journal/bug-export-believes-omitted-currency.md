# An export believed a server that omitted an account

**Found by:** the independent test of the connectors at cf09303.

**Symptom:** A rejected amount moved from its currency to `unknown`.

**Cause:** An omitted account counted as absent from the genesis.

**Fix:** Absence needs signed denials of a third of the stake, or else the genesis accounts, or else the whole verified state.

**Cost:** From one node and without `genesis-accounts.bin`, such an export downloads the state.

**Test:** `tests/cases/connectors/export_believes_omitted_currency.py`.
