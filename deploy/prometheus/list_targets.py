#!/usr/bin/env python3
"""Reads addresses.toml from standard input and prints the targets for Prometheus's file-based discovery."""

import json
import sys
import tomllib


def main() -> None:
    addresses = tomllib.load(sys.stdin.buffer)
    targets = {name: node["http"] for name, node in addresses["nodes"].items()} | {"gateway": addresses["gateway"]}
    groups = [{"targets": [address], "labels": {"instance": name}} for name, address in targets.items()]
    print(json.dumps(groups, indent=2))


if __name__ == "__main__":
    main()
