"""A command that rewrites a file must keep its access control list, also an empty one.

The export has mode 0640 and no list, in a directory whose default list names another user.
`--control` gives the directory no default list.
"""

import os
import struct

from case_support import IS_CONTROL, run_case
from guards_support import start_cluster

OWNER, NAMED_USER, GROUP, MASK, OTHERS = 0x01, 0x02, 0x04, 0x10, 0x20
NO_ID, OTHER_USER_ID = 0xFFFFFFFF, 65534


def find_faults():
    with start_cluster() as cluster:
        output_directory = cluster.directory.parent / "exports"
        output_path = output_directory / "balances.csv"
        cluster.run_command("export", "balances", f"--output={output_path}")
        output_path.chmod(0o640)
        if not IS_CONTROL:
            entries = [
                (OWNER, 7, NO_ID),
                (NAMED_USER, 4, OTHER_USER_ID),
                (GROUP, 5, NO_ID),
                (MASK, 5, NO_ID),
                (OTHERS, 0, NO_ID),
            ]
            encoding = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
            os.setxattr(output_directory, "system.posix_acl_default", encoding)
        cluster.run_command("export", "balances", f"--output={output_path}")
        if "system.posix_acl_access" not in os.listxattr(output_path):
            return []
        entries = list(struct.iter_unpack("<HHI", os.getxattr(output_path, "system.posix_acl_access")[4:]))
        is_readable = (NAMED_USER, 4, OTHER_USER_ID) in entries and (MASK, 4, NO_ID) in entries
        return [f"the rewrite made the export readable by user {OTHER_USER_ID}"] if is_readable else []


if __name__ == "__main__":
    run_case(find_faults)
