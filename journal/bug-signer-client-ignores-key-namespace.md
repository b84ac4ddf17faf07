# A client with a signer paid a key again in another namespace

**Found by** the independent test of the clients at cf09303.

**How it showed.** A key that a token of the namespace `shop` had paid through JSON paid again through a package with a signer and the default
namespace.

**Cause.** An envelope holds only the hash of a key, so the gateway could not check its namespace.

**Fix.** Packages send a hash of their namespace in a header, and the gateway refuses a keyed envelope if it is not the token's.

**Cost.** A client with a signer needs a token of its key namespace.

**Test.** `tests/cases/clients/signer_client_ignores_key_namespace.py`.

**Failed attempt.** The refusal first advised only changing `key_namespace`, which makes the client's earlier keys new ones. It now advises a matching token.
That still refused the retry of a key that had paid before the upgrade. A refused client now looks its key up in its own namespace, which the gateway allows, and
returns the first results (`clients/upgrade_of_signer_package_pays_key_again.py`). A lookup that stays pending makes the call pending (`clients/paid_key_is_refused_without_quorum.py`), and it also runs
beside a dead gateway (`clients/paid_key_stays_pending_while_gateway_is_down.py`). Each refused call of such a client adds a key lookup to the log. Once the setting
is changed, nothing names the earlier namespace, so no client can find its keys.
