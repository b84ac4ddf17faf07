"""`withCode` and `withReference` of the Java client must not change what an operation does, or must refuse.

An onboarding group opens a WALLET, and gives every member the caller's type code 1. New signers get a ticket number as
their reference. With --control, neither method is called.
"""

import json
import os
import pathlib
import subprocess

from case_support import BINARY, IS_CONTROL, run_case
from clients_support import run_command, send_request, start_cluster

REQUIREMENTS = ["java"]
PROGRAM = """
import io.attestlog.*;
import java.nio.file.Path;
import java.util.*;

public class Scenario {
    public static void main(String[] arguments) throws Exception {
        Genesis genesis = Genesis.loadFile(Path.of("cluster/genesis.json"));
        Client client = Client.builder(genesis).gateways(List.of(arguments[0]), arguments[1])
                .signer(Signer.loadFile(genesis, Path.of("cluster/client/operator.key"))).build();
        boolean isControl = Boolean.parseBoolean(arguments[3]);
        try {
            List<Operation> group = List.of(
                    Operation.createOpenAccount(5000, "XTS", Operation.AccountKind.WALLET).withLinked(true),
                    Operation.createTransfer(1, 5000, 100));
            client.submit(group.stream().map(member -> isControl ? member : member.withCode(1)).toList());
            client.submit(Operation.createTransfer(5000, 2, 999_000_000));
        } catch (IllegalArgumentException | IllegalStateException refusal) {
            System.out.println(refusal);
        }
        // About half of the references give an invalid key, which is refused.
        for (int ticket = 1; ticket <= 64; ticket++) {
            try {
                Operation addition = Operation.createAddSigner(arguments[2], Set.of(Operation.Permission.ADMINISTER));
                client.submit(isControl ? addition : addition.withReference("TICKET-" + ticket));
                break;
            } catch (IllegalArgumentException | IllegalStateException refusal) {
                continue;
            }
        }
    }
}
"""


def find_faults(is_control):
    jar_path, faults = os.path.abspath(os.environ["ATTESTLOG_JAR"]), []
    with start_cluster() as status:
        keygen = [BINARY, "keygen", "--dir=administrator", "--name=operator", "--json"]
        public_key = json.loads(subprocess.check_output(keygen))["public_key"]
        pathlib.Path("Scenario.java").write_text(PROGRAM)
        command = ["java", "-Djava.io.tmpdir=" + os.getcwd(), "-cp", jar_path, "Scenario.java"]
        subprocess.check_call(
            [*command, status["gateway_url"], status["token"], public_key, str(is_control)], timeout=90
        )
        status_code, account = send_request(status["gateway_url"], "/v1/accounts/5000", status["token"])
        if status_code == 200 and account["kind"] != "wallet":
            faults.append(f"the new WALLET has kind {account['kind']} and balance {account['balance']}")
        entries = send_request(status["gateway_url"], "/v1/log", status["token"])[1]["entries"]
        is_added = any((entry["kind"], entry["status"]) == ("add_signer", "committed") for entry in entries)
        if is_added and public_key not in run_command("signer", "list", "--json").stdout:
            faults.append("add_signer committed, and added another public key than the one passed as an administrator")
    return faults


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
