"""`recover` must refuse while the only holder of an acknowledged block is off, whatever else lies on this machine.

Trigger: the operators first run the dry run `recover verifier-3` on machines that are not that verifier's. It fails for
lack of the key, but leaves an empty `data/verifier-3`. `--control` omits that command.
"""

from case_support import IS_CONTROL, run_case, wait_until
from hosts_support import start_hosts

SURVIVOR = "verifier-3"


def find_faults():
    with start_hosts("--stakes=10,9,8,7", observers=0) as (cluster, hosts):
        nodes = [name for name in cluster.list_nodes() if name != SURVIVOR]
        hosts.run_command(SURVIVOR, "backup", SURVIVOR, "--output=backup")
        payment = cluster.submit_transfer(500)
        # This waits until the survivor's disk holds the payment.
        hosts.run_command(SURVIVOR, "backup", SURVIVOR, "--output=unused")
        hosts.kill_processes(hosts.processes)
        hosts.restore_nodes(nodes, "backup")
        hosts.start_processes(nodes)
        for name in cluster.list_nodes("verifier")[:3]:
            if not IS_CONTROL:
                print(hosts.run_command(name, "recover", SURVIVOR, check=False).stderr.strip())
            result = hosts.recover_verifier(name, check=False)
            print(result.stdout.strip() or result.stderr.strip())
            if result.returncode != 0:
                assert f"not consulted: {SURVIVOR}." in result.stderr
                return []
        hosts.start_processes(["gateway"])
        wait_until(lambda: cluster.can_commit(1), 40, "the log does not resume")
        status = cluster.send_request("gateway", f"/v1/transfers/{payment['id']}")[1].get("status")
        if status != "committed":
            return [f"the payment that was acknowledged at height {payment['height']} is now {status}"]
    return []


if __name__ == "__main__":
    run_case(find_faults)
