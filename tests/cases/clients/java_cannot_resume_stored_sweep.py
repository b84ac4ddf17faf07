"""The Java client must resubmit the operations that another client has serialized, such as the recipes' sweep.

The Python client stores and submits a sweep, whose amount is 2^64 - 1. With --control, the amount is 2^63 - 1.
"""

import os
from pathlib import Path

import attestlog
from case_support import IS_CONTROL, run_case, run_program
from clients_support import create_client, start_cluster

REQUIREMENTS = ["java"]
PROGRAM = """
import io.attestlog.*;
import java.nio.file.Path;
import java.util.List;

public class Scenario {
    public static void main(String[] arguments) throws Exception {
        Genesis genesis = Genesis.loadFile(Path.of("cluster/genesis.json"));
        try (Client client = Client.builder(genesis).gateways(List.of(arguments[0]), arguments[1]).build()) {
            System.out.print(client.submit(Operation.deserializeOperations(arguments[2])).get(0).status());
        } catch (IllegalArgumentException error) {
            System.out.print(error);
        }
    }
}
"""


def find_faults():
    with start_cluster() as status:
        sweep = attestlog.create_transfer(1, 2, 2 ** (63 if IS_CONTROL else 64) - 1, up_to=True)
        stored_text = attestlog.serialize_operations([sweep])
        assert create_client(status).submit_operation(sweep).status is attestlog.Status.COMMITTED
        Path("Scenario.java").write_text(PROGRAM)
        command = ["java", "-cp", os.environ["ATTESTLOG_JAR"], "Scenario.java"]
        result = run_program([*command, status["gateway_url"], status["token"], stored_text]).stdout
        return [] if result == "COMMITTED" else [f"the retry of a committed sweep gave {result}, expected COMMITTED"]


if __name__ == "__main__":
    run_case(find_faults)
