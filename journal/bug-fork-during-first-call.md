# A call hung in the child of a `fork`

**Found by** the independent test of the clients at cf09303.

**How it showed.** A process forked during its first call in another thread, and the child's payment never returned.

**Cause.** The table for AVX-512 signature checks was in a `OnceLock`. The child inherited it as being initialized by a thread that it lacked.

**Fix.** The table is published with one atomic operation. Racing threads each compute it.

**Test.** `tests/cases/clients/fork_during_first_call_hangs_child.py`.
