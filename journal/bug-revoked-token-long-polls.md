# Long polls of a revoked token were answered

**Found by** the independent test of the guards at cf09303.

**How it showed.** A balance on the client port and `/v1/status` arrived at a height that became final after `token revoke`.

**Cause.** The client port checked the token for requests but not for replies. Over HTTP, only routes that need `read` checked it again.

**Fix.** The client port checks the token before each write. Every HTTP read checks it before its reply.

**Cost.** One lookup of the token for each write.

**Tests.** `guards/revoked_token_long_polls`, `network/tests/client_port.rs`.
