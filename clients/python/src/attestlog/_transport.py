"""HTTP requests to untrusted servers, with deadlines, backoff and failover."""

import json
import logging
import random
import ssl
import time
from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar
from urllib.parse import urlsplit

from ._http import ConnectionPool
from .errors import AttestlogError, RequestError, UnavailableError, VerificationError

T = TypeVar("T")

_READ_TIMEOUT = 7.0  # A server waits up to 5 s for min_height.
_MIN_BACKOFF = 0.05
_MAX_BACKOFF = 2.0
_MAX_RETRY_AFTER = 60.0
# An attempt gets an equal share of the remaining time with the servers after it, but at least this fraction.
_MIN_TIME_SHARE = 1 / 4
# A proxy may send other 4xx codes, such as 408 or 499, after it has forwarded the request.
_REFUSAL_CODES = (400, 401, 403, 404, 405, 413, 422)

_logger = logging.getLogger("attestlog")


class Deadline:
    def __init__(self, timeout: float) -> None:
        self._end_time = time.monotonic() + timeout

    @property
    def remaining(self) -> float:
        return max(0.0, self._end_time - time.monotonic())

    def limit_to(self, timeout: float) -> "Deadline":
        return Deadline(min(timeout, self.remaining))


class Server:
    """One base URL and its backoff state. A race between threads only changes the order of attempts."""

    def __init__(self, url: str, token: str, ssl_context: ssl.SSLContext | None) -> None:
        parsed_url = urlsplit(url)
        if "@" in parsed_url.netloc:
            raise ValueError(f"server URL of host {parsed_url.hostname} must not hold a user name or password")
        if parsed_url.scheme not in ("http", "https") or not parsed_url.hostname:
            raise ValueError(f"server URL must start with http:// or https:// and name a host, got {url!r}")
        if not (token and token.isascii() and token.isprintable()):
            raise ValueError(f"{url} needs a gateway_token or node_token of printable ASCII, without a newline")
        self.url = url.rstrip("/")
        self.retry_time = 0.0
        self.demotion_time = 0.0
        self.connections = ConnectionPool(parsed_url, ssl_context)
        self._base_path = parsed_url.path.rstrip("/")
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._backoff = _MIN_BACKOFF

    def fetch_json(self, path: str, deadline: Deadline, body: object = None) -> object:
        """Sends one request; a `body` makes it a POST."""
        data = None if body is None else json.dumps(body, separators=(",", ":")).encode()
        try:
            return json.loads(self.fetch_bytes(path, deadline, data))
        except (ValueError, RecursionError) as error:
            raise VerificationError(f"reply is not JSON: {error}") from error

    def fetch_bytes(self, path: str, deadline: Deadline, data: bytes | None) -> bytes:
        timeout = max(deadline.remaining, 0.001)
        status_code, retry_after, reply = self.connections.send_request(
            self._base_path + path, self._headers, data, timeout
        )
        if status_code == 200:
            return reply
        message = f"HTTP {status_code}: {reply[:500].decode(errors='replace')}"
        if status_code in _REFUSAL_CODES:
            raise RequestError(message, status_code)
        raise UnavailableError(message, min(float(retry_after), _MAX_RETRY_AFTER) if retry_after.isdecimal() else 0.0)

    def record_success(self) -> None:
        self._backoff = _MIN_BACKOFF

    def record_failure(self, error: AttestlogError) -> str:
        """Delays the next request to this server, and returns a description of `error`."""
        description = f"{self.url}: {error}"
        _logger.log(logging.WARNING if isinstance(error, VerificationError) else logging.INFO, "%s", description)
        retry_after = error.retry_after if isinstance(error, UnavailableError) else 0.0
        self.retry_time = time.monotonic() + retry_after + self._backoff * random.uniform(0.5, 1.0)
        self._backoff = min(2 * self._backoff, _MAX_BACKOFF)
        self.lower_priority()
        return description

    def lower_priority(self) -> None:
        self.demotion_time = time.monotonic()


class ServerPool:
    def __init__(self, servers: Sequence[Server]) -> None:
        self.servers = servers

    @property
    def urls(self) -> set[str]:
        return {server.url for server in self.servers}

    def iter_attempts(
        self, deadline: Deadline, max_timeout: float, fallback_count: int = 0
    ) -> Iterator[tuple[Server, Deadline]]:
        """Yields once each server that is not backing off, the least recently demoted first, with its deadline.

        That deadline leaves time for the later servers, and for `fallback_count` others that the caller asks next.
        """
        servers = sorted(self.servers, key=lambda server: server.demotion_time)
        for index, server in enumerate(servers):
            if deadline.remaining and server.retry_time <= time.monotonic():
                share = max(1 / (len(servers) - index + fallback_count), _MIN_TIME_SHARE)
                yield server, Deadline(min(max_timeout, share * deadline.remaining))

    def wait_for_server(self, deadline: Deadline) -> None:
        delay = min(server.retry_time for server in self.servers) - time.monotonic()
        if delay > 0:
            time.sleep(min(delay, deadline.remaining))

    def run_read(self, read: Callable[[Server, Deadline], T], deadline: Deadline) -> T:
        """Returns the first result of `read` that raises no AttestlogError."""
        failures: dict[Server, str] = {}
        refusals: dict[Server, RequestError] = {}
        while deadline.remaining:
            for server, attempt_deadline in self.iter_attempts(deadline, _READ_TIMEOUT):
                try:
                    result = read(server, attempt_deadline)
                except RequestError as error:
                    refusals[server] = error
                    failures[server] = f"{server.url}: {error}"
                except AttestlogError as error:
                    description = server.record_failure(error)
                    # A request that its deadline interrupted diagnoses less than the one before it.
                    if attempt_deadline.remaining or server not in failures:
                        failures[server] = description
                else:
                    server.record_success()
                    return result
            if refusal := self._find_confirmed_refusal(refusals):
                raise refusal
            if refusals:
                # A refusal starts no backoff, because it would delay unrelated requests.
                time.sleep(min(_MAX_BACKOFF / 4, deadline.remaining))
            self.wait_for_server(deadline)
        raise UnavailableError("timeout without a verified reply; " + "; ".join(failures.values()))

    def _find_confirmed_refusal(self, refusals: dict[Server, RequestError]) -> RequestError | None:
        """Any server can answer 404, so that status never counts."""
        errors = [error for error in refusals.values() if error.status_code != 404]
        return errors[-1] if errors and 2 * len(refusals) >= len(self.servers) else None


def get_field(reply: object, name: str, expected_type: type[T]) -> T:
    value = reply.get(name) if isinstance(reply, dict) else None
    if not isinstance(value, expected_type):
        raise VerificationError(f"reply has no field {name!r} of type {expected_type.__name__}")
    return value


def has_field(reply: object, name: str) -> bool:
    return isinstance(reply, dict) and reply.get(name) is not None


def get_optional_list(reply: object, name: str) -> list[object]:
    return get_field(reply, name, list) if has_field(reply, name) else []


def get_hex_field(reply: object, name: str) -> bytes:
    return parse_hex(get_field(reply, name, str), name)


def parse_hex(value: object, name: str) -> bytes:
    try:
        return bytes.fromhex(str(value))
    except ValueError as error:
        raise VerificationError(f"field {name!r} is not hexadecimal: {error}") from error
