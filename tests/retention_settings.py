"""Lines of `node.toml` for retention and archives, and the contents of an archive in a directory."""

import json
from pathlib import Path


def format_retention(age, archives=(), is_writer=False):
    """Without `archives`, the node discards expired blocks."""
    return f'retention = "{age}"\nmin_archive_count = {len(archives)}\n' + format_archives(archives, is_writer)


def format_archives(archives, is_writer=False):
    if not archives:
        return ""
    return f"archives = {json.dumps(list(map(str, archives)))}\nwrites_archives = {json.dumps(is_writer)}\n"


def parse_heights(object_name):
    first_height, last_height = map(int, object_name.split("-")[:2])
    return range(first_height, last_height + 1)


def list_block_objects(archive, height=None):
    """Returns the complete block objects, or those that hold `height`, in ascending order."""
    paths = [path for path in Path(archive).glob("logs/*/blocks/*/*") if "#" not in path.name]
    paths.sort(key=lambda path: parse_heights(path.name).start)
    return [path for path in paths if height is None or height in parse_heights(path.name)]


def find_archived_height(archive):
    return max((parse_heights(path.name).stop - 1 for path in list_block_objects(archive)), default=0)
