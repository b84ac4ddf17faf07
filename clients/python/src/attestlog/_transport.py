"""HTTP requests to untrusted servers, with deadlines, backoff and failover."""

import json
import logging
import random
import time
from collections.abc import Callable, Iterator, Mapping
from typing import TypeVar

import urllib3

from .errors import AttestlogError, RequestError, UnavailableError, VerificationError

T = TypeVar("T")

_CONNECT_TIMEOUT = 2.0
_MIN_BACKOFF = 0.05
_MAX_BACKOFF = 2.0
_MAX_RETRY_AFTER = 60.0
_MAX_REPLY_BYTES = 64 << 20  # The largest block is about 30 MiB of JSON.
_READ_SIZE = 1 << 20
_RETRYABLE_CLIENT_ERRORS = (408, 429)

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

    def __init__(self, url: str, token: str, connections: urllib3.PoolManager) -> None:
        parsed_url = urllib3.util.parse_url(url)
        if parsed_url.scheme not in ("http", "https") or not parsed_url.host:
            raise ValueError(f"server URL must start with http:// or https:// and name a host, got {url!r}")
        if not (token and token.isascii() and token.isprintable()):
            raise ValueError(f"{url} needs a gateway_token or node_token of printable ASCII, without a newline")
        self.url = url.rstrip("/")
        self.retry_time = 0.0
        self.demotion_time = 0.0
        self._connections = connections
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._backoff = _MIN_BACKOFF

    def fetch_json(self, path: str, deadline: Deadline, body: object = None) -> object:
        """Sends one request; a `body` makes it a POST."""
        try:
            response, data = self._send_request(path, deadline, body)
        except (urllib3.exceptions.HTTPError, OSError) as error:
            raise UnavailableError(str(error)) from error
        if response.status == 200:
            try:
                return json.loads(data)
            except (ValueError, RecursionError) as error:
                raise VerificationError(f"reply is not JSON: {error}") from error
        message = f"HTTP {response.status}: {data[:500].decode(errors='replace')}"
        if 400 <= response.status < 500 and response.status not in _RETRYABLE_CLIENT_ERRORS:
            raise RequestError(message, response.status)
        retry_after = response.headers.get("Retry-After", "")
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

    def _send_request(self, path: str, deadline: Deadline, body: object) -> tuple[urllib3.BaseHTTPResponse, bytearray]:
        timeout = max(deadline.remaining, 0.001)
        response = self._connections.request(
            "GET" if body is None else "POST",
            self.url + path,
            json=body,
            headers=self._headers,
            timeout=urllib3.Timeout(total=timeout, connect=min(timeout, _CONNECT_TIMEOUT)),
            retries=False,
            redirect=False,
            preload_content=False,
        )
        data = bytearray()
        try:
            while chunk := response.read1(_READ_SIZE, decode_content=False):
                data += chunk
                if len(data) > _MAX_REPLY_BYTES:
                    raise UnavailableError(f"reply exceeds {_MAX_REPLY_BYTES} bytes")
                if not deadline.remaining:
                    raise UnavailableError(f"timeout after {len(data)} bytes of the reply")
        except BaseException:
            response.close()
            raise
        finally:
            response.release_conn()
        return response, data


class ServerPool:
    def __init__(self, tokens_by_url: Mapping[str, str], connections: urllib3.PoolManager) -> None:
        self.servers = [Server(url, token, connections) for url, token in tokens_by_url.items()]

    def iter_available(self, deadline: Deadline) -> Iterator[Server]:
        """Yields once each server that is not backing off, the least recently demoted first."""
        for server in sorted(self.servers, key=lambda server: server.demotion_time):
            if deadline.remaining and server.retry_time <= time.monotonic():
                yield server

    def wait_for_server(self, deadline: Deadline) -> None:
        delay = min(server.retry_time for server in self.servers) - time.monotonic()
        if delay > 0:
            time.sleep(min(delay, deadline.remaining))

    def run_read(self, read: Callable[[Server], T], deadline: Deadline) -> T:
        """Returns the first result of `read` that raises no AttestlogError."""
        failures: dict[Server, str] = {}
        refusing_servers: set[Server] = set()
        while deadline.remaining:
            refusal = None
            for server in self.iter_available(deadline):
                try:
                    result = read(server)
                except RequestError as error:
                    refusal = error
                    refusing_servers.add(server)
                    failures[server] = f"{server.url}: {error}"
                except AttestlogError as error:
                    failures[server] = server.record_failure(error)
                else:
                    server.record_success()
                    return result
            if refusal and 2 * len(refusing_servers) >= len(self.servers):
                raise refusal
            if refusal:
                # A refusal starts no backoff, because it would delay unrelated requests.
                time.sleep(min(_MAX_BACKOFF / 4, deadline.remaining))
            self.wait_for_server(deadline)
        raise UnavailableError("timeout without a verified reply; " + "; ".join(failures.values()))


def get_field(reply: object, name: str, expected_type: type[T]) -> T:
    value = reply.get(name) if isinstance(reply, dict) else None
    if not isinstance(value, expected_type):
        raise VerificationError(f"reply has no field {name!r} of type {expected_type.__name__}")
    return value


def has_field(reply: object, name: str) -> bool:
    return isinstance(reply, dict) and reply.get(name) is not None


def get_hex_field(reply: object, name: str) -> bytes:
    try:
        return bytes.fromhex(get_field(reply, name, str))
    except ValueError as error:
        raise VerificationError(f"field {name!r} is not hexadecimal: {error}") from error
