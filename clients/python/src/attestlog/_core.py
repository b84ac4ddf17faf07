"""What the blocking and the asyncio client share: the native session, and the requests."""

import functools
import os
import ssl
import struct
from collections.abc import Awaitable, Sequence
from uuid import UUID

from ._messages import (
    Reader,
    call_method,
    encode_bytes,
    encode_integer,
    encode_list,
    encode_option,
    encode_text,
    open_session,
    reopen_session,
)
from ._native import Session
from ._waiting import await_call, run_call
from .errors import RequestError
from .genesis import Genesis, encode_trust
from .operations import Operation, encode_id, encode_operation
from .proofs import Account, read_account
from .signer import Signer

_TIMEOUT_LAYOUT = struct.Struct("<d")


class ClientCore:
    """Trusts `genesis` and no server. It can be shared by threads, and used after `fork`.

    Submissions go to `gateway_urls`, signed by `signer` or else by the gateway. Reads go to `gateway_urls`, then
    `node_urls`. `timeout` is the duration of a call in seconds, retries included. `min_height` and
    `epoch_proofs` come from an earlier client. Of `ssl_context`, only the certificate authorities are used.
    `allowed_currencies` are the codes outside ISO 4217 that a new account may have.

    It waits up to 1 s for the gateways to tell the cluster's time, which the ids of this process have from then on.

    `node_token` must not have the `submit` scope: a faulty node could use it to have a gateway sign any transfer.
    """

    def __init__(
        self,
        genesis: Genesis,
        *,
        gateway_urls: Sequence[str] = (),
        gateway_token: str = "",
        node_urls: Sequence[str] = (),
        node_token: str = "",
        signer: Signer | None = None,
        key_namespace: str = "default",
        allowed_currencies: Sequence[str] = (),
        timeout: float = 30.0,
        min_height: int = 0,
        epoch_proofs: bytes | None = None,
        checkpoint: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        if isinstance(gateway_urls, str) or isinstance(node_urls, str):
            raise ValueError("gateway_urls and node_urls must be lists, with at least one URL between them")
        if ca_file is not None and ssl_context is not None:
            raise ValueError("ca_file and ssl_context exclude each other")
        self._genesis = genesis
        self._checkpoint = checkpoint
        self._timeout = _check_timeout(timeout)
        self._settings = b"".join(
            [
                encode_list(list(gateway_urls), encode_text) + encode_text(gateway_token),
                encode_list(list(node_urls), encode_text) + encode_text(node_token),
                encode_option(signer, Signer._encode_key) + encode_text(key_namespace),
                encode_list(list(allowed_currencies), encode_text),
                encode_option(ca_file, lambda path: encode_bytes(os.fsencode(os.path.abspath(path)))),
                encode_option(ssl_context, _encode_authorities),
            ]
        )
        self._session, self._process_id = self._open_session(min_height, epoch_proofs), os.getpid()
        self._run_request(self._encode_request("synchronize_clock", b""))

    @property
    def verified_height(self) -> int:
        """The highest height that a proof has shown. No later `read_account` is below it."""
        return call_method(self._session, "get_verified_height").read_integer()

    @property
    def epoch_proofs(self) -> bytes:
        """Leads from the genesis to the latest verified epoch. Pass it to the next client, and to a `ProofVerifier`."""
        return call_method(self._session, "get_epoch_proofs").read_bytes()

    @property
    def checkpoint(self) -> str:
        """The latest verified checkpoint as `EPOCH:HEIGHT:HASH`, like `attestlog epoch status`."""
        return call_method(self._session, "get_checkpoint").read_text()

    def close(self) -> None:
        """Closes the connections once the calls in progress have ended. A later call opens new ones."""
        self._session = reopen_session(self._get_session())

    def _open_session(self, min_height: int, epoch_proofs: bytes | None) -> Session:
        settings = encode_integer("min_height", min_height) + self._settings
        return open_session(encode_trust(self._genesis, epoch_proofs, self._checkpoint) + b"\1" + settings)

    def _get_session(self) -> Session:
        # A child of `fork` has neither the threads nor the right to use the connections of its parent.
        if self._process_id != (process_id := os.getpid()):
            session = self._open_session(self.verified_height, self.epoch_proofs)
            session.inherit_headers(self._session)
            # Another thread may have opened one meanwhile, and verified a height with it.
            if self._process_id != process_id:
                self._session, self._process_id = session, process_id
        return self._session

    def _run_request(self, request: bytes) -> Reader:
        return run_call(self._get_session(), request)

    def _await_request(self, request: bytes) -> Awaitable[Reader]:
        return await_call(self._get_session(), request)

    def _encode_request(
        self, method: str, arguments: bytes, timeout: float | None = None, min_height: int | None = None
    ) -> bytes:
        return _encode_options(method, self._timeout if timeout is None else timeout, min_height) + arguments

    def _encode_submission(self, operations: Sequence[Operation], key: str | None, timeout: float | None) -> bytes:
        arguments = encode_list(operations, encode_operation) + encode_option(key, encode_key)
        return self._encode_request("submit", arguments, timeout)


@functools.lru_cache(maxsize=64, typed=True)
def _encode_options(method: str, timeout: float, min_height: int | None) -> bytes:
    height = encode_option(min_height, functools.partial(encode_integer, "min_height"))
    return encode_text(method) + _TIMEOUT_LAYOUT.pack(_check_timeout(timeout)) + height


def encode_key(key: str) -> bytes:
    if not isinstance(key, str):
        raise ValueError(f"idempotency_key must be a str, got {key!r}")
    return encode_text(key)


def encode_lookup_item(item: Operation | UUID) -> bytes:
    return b"\1" + encode_operation(item) if isinstance(item, Operation) else b"\0" + encode_id(item)


def read_existing_account(reader: Reader, account_id: int) -> Account:
    if account := reader.read_option(read_account):
        return account
    raise RequestError(f"account {account_id} does not exist", 404)


def _check_timeout(timeout: float) -> float:
    if not timeout > 0:
        raise ValueError(f"timeout must be a positive number of seconds, got {timeout!r}")
    return timeout


def _encode_authorities(ssl_context: ssl.SSLContext) -> bytes:
    if not (certificates := ssl_context.get_ca_certs(binary_form=True)):
        raise ValueError("ssl_context lists no certificate authority; pass the certificates as ca_file")
    return encode_list(certificates, encode_bytes)
