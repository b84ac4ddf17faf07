# A client with a signer paid a key again in another namespace

**Found by** the independent test of the clients at cf09303.

**How it showed.** A key that a token of the namespace `shop` had paid through JSON paid again through a package with a signer and the default
namespace.

**Cause.** An envelope holds only the hash of a key, so the gateway could not check its namespace.

**Fix.** Packages send a hash of their namespace in a header, and the gateway refuses a keyed envelope if it is not the token's.

**Cost.** A client with a signer needs a token of its key namespace.

**Test.** `tests/cases/clients/signer_client_ignores_key_namespace.py`.

**Failed attempt.** The refusal first advised only changing `key_namespace`, which makes the client's earlier keys new ones. It now advises a matching token.
