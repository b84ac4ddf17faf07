# Java stored a negative amount as one above 2^63

**Found by** reading, in an independent test of the fix for negative amounts.

**How it showed.** `serializeOperations` wrote -5 as 2^64 - 5. A Python or Rust process would submit that text, and with `upTo` empty the account.

**Cause.** Only factories and submissions checked the sign.

**Fix.** Serialization checks it too.

**Failed attempt.** The check also refused another client's stored sweep of 2^64 - 1. A decoded transfer is now exempt.

**Test.** `clients/tests/java/JavaCases.java`, `tests/cases/clients/java_cannot_resume_stored_sweep.py`.
