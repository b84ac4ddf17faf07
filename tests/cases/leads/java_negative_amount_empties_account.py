"""The Java client must refuse a negative amount.

The program calls the public constructor of `Operation` with `upTo`. `--control` calls `createUpToTransfer`.
"""

import os
import subprocess

from case_support import BASE_PORT, IS_CONTROL, run_case
from leads_support import create_cluster

REQUIREMENTS = ["java"]
PROGRAM = """
import io.attestlog.*;
import java.nio.file.Path;
import java.util.*;

public class Scenario {
    public static void main(String[] arguments) throws Exception {
        Genesis genesis = Genesis.loadFile(Path.of("cluster/genesis.json"));
        UUID zero = new UUID(0, 0);
        try (Client client = Client.builder(genesis).gateways(List.of(arguments[0]), arguments[1]).build()) {
            Operation operation = Boolean.parseBoolean(arguments[2])
                    ? Operation.createUpToTransfer(1, 2, -5)
                    : new Operation(Operation.generateId(), 1, 2, -5, zero, 0,
                            Operation.Kind.TRANSFER, false, true, zero);
            client.submitAsync(operation).get();
        } catch (IllegalArgumentException | java.util.concurrent.ExecutionException error) {
            System.out.println(error);
        }
    }
}
"""


def find_faults():
    with create_cluster() as cluster:
        cluster.start_all()

        def read_balance():
            return int(cluster.send_request("gateway", "/v1/accounts/1")[1]["balance"])

        initial_balance = read_balance()
        (cluster.root / "Scenario.java").write_text(PROGRAM)
        command = [
            "java",
            "-Xmx256m",
            f"-Djava.io.tmpdir={cluster.root}",
            "-cp",
            os.path.abspath(os.environ["ATTESTLOG_JAR"]),
        ]
        arguments = ["Scenario.java", f"http://127.0.0.1:{BASE_PORT}", cluster.token, str(IS_CONTROL)]
        subprocess.run(command + arguments, cwd=cluster.root, check=True, timeout=90)
        balance = read_balance()
        return (
            []
            if balance == initial_balance
            else [f"an amount of -5 changed the balance from {initial_balance} to {balance}"]
        )


if __name__ == "__main__":
    run_case(find_faults)
