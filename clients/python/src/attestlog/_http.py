"""HTTP exchanges with one origin. Each ends at its deadline, whatever the resolver, a proxy or the server does."""

import http.client
import os
import selectors
import socket
import ssl
import threading
from collections import deque
from collections.abc import Mapping
from concurrent.futures import Future
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import SplitResult

from ._proxy import find_proxy
from .errors import UnavailableError

_CONNECT_TIMEOUT = 2.0
_MAX_REPLY_BYTES = 64 << 20  # The largest block is about 30 MiB of JSON.
_MAX_IDLE_CONNECTIONS = 64


class Response(NamedTuple):
    status_code: int
    retry_after: str
    body: bytes


class ConnectionPool:
    """Holds no lock, so it works from any thread and in the child of a `fork`. It follows no redirect."""

    def __init__(self, url: SplitResult, ssl_context: ssl.SSLContext | None) -> None:
        self._host = url.hostname or ""
        self._ssl_context = ssl_context if url.scheme == "https" else None
        self._port = url.port or (443 if self._ssl_context else 80)
        self._proxy = find_proxy(url)
        # By process id. A child that used its parent's sockets would read the parent's replies.
        self._idle_connections: dict[int, deque[http.client.HTTPConnection]] = {}

    def send_request(self, path: str, headers: Mapping[str, str], body: bytes | None, timeout: float) -> Response:
        """Raises only UnavailableError, which leaves open whether the server has received the request."""
        try:
            exchange = _Exchange(self._take_connection())
            # A socket's timeout restarts with every byte and omits name resolution, so another thread does the I/O.
            threading.Thread(target=exchange.run, args=(path, headers, body, timeout), daemon=True).start()
            try:
                response = exchange.response.result(timeout)
            except BaseException:
                exchange.abort()
                raise
        except TimeoutError as error:
            raise UnavailableError(f"timed out within {timeout:.3g} s") from error
        except Exception as error:
            raise UnavailableError(str(error) or repr(error)) from error
        idle_connections = self._get_idle_connections()
        if len(idle_connections) < _MAX_IDLE_CONNECTIONS:
            idle_connections.append(exchange.connection)
        else:
            exchange.connection.close()
        return response

    def close(self) -> None:
        with suppress(IndexError):
            while True:
                self._get_idle_connections().pop().close()

    def _get_idle_connections(self) -> deque[http.client.HTTPConnection]:
        process_id = os.getpid()
        if process_id not in self._idle_connections:
            self._idle_connections = {process_id: deque()}
        return self._idle_connections[process_id]

    def _take_connection(self) -> http.client.HTTPConnection:
        with suppress(IndexError):
            while not _is_reusable(connection := self._get_idle_connections().pop()):
                connection.close()
            return connection
        if self._ssl_context is None:
            return http.client.HTTPConnection(self._host, self._port)
        if self._proxy is None:
            return http.client.HTTPSConnection(self._host, self._port, context=self._ssl_context)
        connection = http.client.HTTPSConnection(self._proxy.host, self._proxy.port, context=self._ssl_context)
        connection.set_tunnel(self._host, self._port, self._proxy.headers)
        return connection


class _Exchange:
    """One request on `connection`, which another thread can abort."""

    def __init__(self, connection: http.client.HTTPConnection) -> None:
        self.connection = connection
        self.response: Future[Response] = Future()
        self._is_aborted = False
        self._socket: socket.socket | None = None

    def run(self, path: str, headers: Mapping[str, str], body: bytes | None, timeout: float) -> None:
        try:
            self.response.set_result(self._send_request(path, headers, body, timeout))
        except Exception as error:
            self.connection.close()
            self.response.set_exception(error)

    def abort(self) -> None:
        self._is_aborted = True
        if open_socket := self._socket or self.connection.sock:
            with suppress(OSError):
                # The override of `SSLSocket` would also switch the other thread to plain text.
                socket.socket.shutdown(open_socket, socket.SHUT_RDWR)

    def _send_request(self, path: str, headers: Mapping[str, str], body: bytes | None, timeout: float) -> Response:
        if self.connection.sock is None:
            self.connection.timeout = min(timeout, _CONNECT_TIMEOUT)
            self.connection.connect()
        # The connection forgets its socket when a reply says `Connection: close`.
        self._socket = open_socket = self.connection.sock
        if self._is_aborted:
            raise TimeoutError
        open_socket.settimeout(timeout)
        self.connection.request("GET" if body is None else "POST", path, body, headers)
        with self.connection.getresponse() as response:
            data = response.read(_MAX_REPLY_BYTES + 1)
            if len(data) > _MAX_REPLY_BYTES:
                raise ValueError(f"reply exceeds {_MAX_REPLY_BYTES} bytes")
            if response.length:
                raise ValueError(f"reply ends {response.length} bytes before its Content-Length")
            return Response(response.status, response.headers.get("Retry-After", ""), data)


def _is_reusable(connection: http.client.HTTPConnection) -> bool:
    """An idle socket is readable only if the server has closed it."""
    if connection.sock is None:
        return False
    with selectors.DefaultSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return not selector.select(0)
