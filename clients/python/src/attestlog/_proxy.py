"""Selects a proxy from the environment as curl does, except that none ever sees a token."""

import base64
import ipaddress
import os
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import SplitResult, unquote, urlsplit

_DEFAULT_PORT = 1080


class Proxy(NamedTuple):
    host: str
    port: int
    headers: dict[str, str]


def find_proxy(url: SplitResult) -> Proxy | None:
    """Only an https URL beyond loopback uses a proxy, through a CONNECT tunnel."""
    host = (url.hostname or "").rstrip(".")
    setting = _get_variable("https_proxy") or _get_variable("all_proxy")
    exclusions = ["localhost", "127.0.0.0/8", "::1", *_get_variable("no_proxy").lower().replace(",", " ").split()]
    if url.scheme != "https" or not setting or any(_is_match(host, exclusion) for exclusion in exclusions):
        return None
    proxy = urlsplit(setting if "://" in setting else f"http://{setting}")
    if proxy.scheme != "http" or not proxy.hostname:
        raise ValueError(f"https_proxy or all_proxy must be http://HOST:PORT, or no_proxy must list {host}")
    headers = {}
    if proxy.username is not None:
        credentials = f"{unquote(proxy.username)}:{unquote(proxy.password or '')}"
        headers["Proxy-Authorization"] = f"Basic {base64.b64encode(credentials.encode()).decode()}"
    return Proxy(proxy.hostname, proxy.port or _DEFAULT_PORT, headers)


def _get_variable(name: str) -> str:
    return os.environ.get(name) or os.environ.get(name.upper(), "")


def _is_match(host: str, exclusion: str) -> bool:
    with suppress(ValueError):
        return ipaddress.ip_address(host) in ipaddress.ip_network(exclusion, strict=False)
    return exclusion == "*" or f".{host}".endswith(f".{exclusion.strip('.')}")
