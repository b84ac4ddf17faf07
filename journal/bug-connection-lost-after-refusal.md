# The request after a 403 lost its connection

**Found by** the project's own tests, and reproduced by the independent test of the clients at cf09303.

**How it showed.** If a refused request's body arrived after its header, the next request on that connection got no reply.

**Cause.** Routes refuse a token, a query or a header without reading the body. hyper then closes the connection, and the reply does not say so.

**Fix.** The server discards an unread body for up to 200 ms. If the body has not ended by then, or a route has stopped reading it, the reply has `Connection: close`.

**Cost.** One allocation for each request, and up to 200 ms for such a refusal.

**Test.** `tests/cases/clients/k40_connection_lost_after_403.py`.
