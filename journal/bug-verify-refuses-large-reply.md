# `verify` and `renew` refused a lookup's reply above 32 MiB

**Found by** reading the code.

**Cause.** They used the limit of a binary frame, which has each proof once. JSON repeats it in hexadecimal for each receipt.

**Fix.** A document may have 256 MiB, twice the largest reply to a read that a server's quota admits.

**Cost.** A document is held in memory several times.

**Test.** `tests/test_tools_large_documents.py`, which pads a real reply.
