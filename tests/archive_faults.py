"""Damages block objects, and records which of them each node has read from the proxy of `S3Server`."""

import re
import threading
from collections import defaultdict
from urllib.parse import unquote

from blake3 import blake3
from retention_settings import parse_heights

INDEX_KEY_LENGTH = 16


def get_object_heights(url):
    return parse_heights(url.rsplit("/", 1)[1])


def flip_bit(content):
    index = len(content) // 2
    return content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :]


def compute_hash(domain, content):
    return blake3(content, key=f"attestlog/archive/{domain}".encode().ljust(32, b"\0")).digest()


def forge_false_index(url, content):
    """Returns the URL and the content of an object whose hashes and blocks are valid, and whose index finds no id."""
    prefix, last_hash, contents_length, content_hash = url.rsplit(".", 3)
    contents, sections = content[: int(contents_length)], content[int(contents_length) :]
    key = compute_hash("index-key", bytes.fromhex(last_hash))[:INDEX_KEY_LENGTH]
    assert compute_hash("contents", contents).hex() == content_hash and contents.count(key) == 1
    contents = contents.replace(key, flip_bit(key))
    return f"{prefix}.{last_hash}.{contents_length}.{compute_hash('contents', contents).hex()}", contents + sections


def is_covered(spans, length):
    end = 0
    for start, stop in sorted(spans):
        end = max(end, stop) if start <= end else end
    return end >= length


class ReadTracker:
    """Each node must send its name as the user agent."""

    def __init__(self):
        self.lock = threading.Lock()
        # By URL, the true content of each object that was damaged.
        self.intact_contents = {}
        # By bucket, the height from which every read of an object is corrupted.
        self.corrupt_heights = {}
        # By node, the intact byte ranges that it got of each URL, and the URLs that it got whole.
        self.read_spans, self.read_urls = defaultdict(lambda: defaultdict(set)), defaultdict(set)

    def filter_reply(self, request, status, headers, body):
        url = "s3:/" + unquote(request.path)
        if request.command != "GET" or "?" in url or "/blocks/" not in url or status not in (200, 206):
            return body
        first_height = get_object_heights(url).start
        if any(
            url.startswith(f"{it}/") and first_height >= height for it, height in self.corrupt_heights.copy().items()
        ):
            return flip_bit(body)
        match = re.match(r"bytes (\d+)-\d+/(\d+)", headers.get("Content-Range", ""))
        start, length = map(int, match.groups()) if match else (0, len(body))
        if url not in self.intact_contents or self.intact_contents[url][start : start + len(body)] == body:
            name = request.headers["User-Agent"]
            with self.lock:
                self.read_spans[name][url].add((start, start + len(body)))
                if is_covered(self.read_spans[name][url], length):
                    self.read_urls[name].add(url)
        return body

    def forget_node(self, name):
        with self.lock:
            self.read_spans.pop(name, None)
            self.read_urls.pop(name, None)

    def list_read_heights(self, name, bucket):
        with self.lock:
            urls = [url for url in self.read_urls[name] if url.startswith(f"{bucket}/")]
        return {height for url in urls for height in get_object_heights(url)}
