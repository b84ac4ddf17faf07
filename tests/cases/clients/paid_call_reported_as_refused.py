"""A submission may raise RequestError only if every attempt was refused, and so must not have moved money.

The clients have tokens with only the `submit` or the `relay` scope, and pay normally. The operator then adds an
observer, which begins a new epoch. With --control, the tokens also have the `read` scope.
"""

from case_support import IS_CONTROL, run_case
from clients_support import create_client, create_token, load_signer, read_balance, run_command, start_cluster

CALL_COUNT = 5
AMOUNT = 100


def find_faults(is_control):
    from attestlog import RequestError, create_transfer

    faults = []
    with start_cluster() as status:
        submit_token, relay_token = (create_token(scope, scope + ",read" * is_control) for scope in ("submit", "relay"))
        nodes = {"node_urls": [node["url"] for node in status["nodes"]], "node_token": create_token("reader", "read")}
        clients = {
            "submit token": create_client(status, gateway_token=submit_token, timeout=3),
            "submit token and node URLs": create_client(status, gateway_token=submit_token, timeout=3, **nodes),
            "relay token and a signer": create_client(
                status, gateway_token=relay_token, timeout=3, signer=load_signer()
            ),
        }
        for phase in ("before", "after"):
            if phase == "after":
                run_command("cluster", "add", "--role=observer")
            for name, client in clients.items():
                wrong_count = 0
                for _ in range(CALL_COUNT):
                    initial_balance = read_balance(status, 1)
                    try:
                        answer = str(client.submit_operation(create_transfer(1, 2, AMOUNT)).status)
                    except RequestError as error:
                        answer = f"RequestError {error.status_code}"
                    wrong_count += answer != "committed" and read_balance(status, 1) != initial_balance
                print(f"{name}, {phase} the epoch change: {answer}")
                if wrong_count:
                    faults.append(f"{name}: {wrong_count} of {CALL_COUNT} calls moved money and ended with {answer}")
    return faults


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
