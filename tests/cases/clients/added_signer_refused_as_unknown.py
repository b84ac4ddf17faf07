"""A signer whose `add_signer` has a receipt must not be refused as unknown.

Each signer is added and then pays at once. With --control, it waits 0.5 s first.
"""

import os
import time

from case_support import IS_CONTROL, run_case
from clients_support import create_client, load_signer, start_cluster

SIGNER_COUNT = 10


def find_faults(is_control):
    from attestlog import Genesis, Permissions, RequestError, Signer, create_add_signer, create_transfer

    errors = []
    with start_cluster() as status:
        genesis, operator = Genesis.load_file("cluster/genesis.json"), create_client(status, signer=load_signer())
        for index in range(SIGNER_COUNT):
            signer = Signer(genesis, os.urandom(32), len(genesis.signer_keys) + index)
            client = create_client(status, signer=signer)
            if (
                operator.submit_operation(create_add_signer(signer.public_key, Permissions.TRANSFER)).status
                != "committed"
            ):
                raise RuntimeError("add_signer did not commit")
            time.sleep(0.5 * is_control)
            try:
                client.submit_operation(create_transfer(1, 2, 1))
            except RequestError as error:
                errors.append(error)
    return [f"{len(errors)} of {SIGNER_COUNT} committed signers were refused: {errors[0]}"] if errors else []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
