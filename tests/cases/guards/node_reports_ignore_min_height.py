"""`GET /v1/reports?min_height=H` on a node must wait for that height, or answer 503. --control asks the gateway."""

from case_support import IS_CONTROL, run_case
from guards_support import start_cluster

MIN_HEIGHT = 1_000_000


def find_faults():
    with start_cluster() as cluster:
        url = cluster.gateway_url if IS_CONTROL else cluster.status["nodes"][0]["url"]
        status_code, reply = cluster.send_request(f"/v1/reports?min_height={MIN_HEIGHT}", url=url)
    print(status_code, reply)
    return [] if status_code == 503 else [f"min_height={MIN_HEIGHT} got {status_code}: {reply}"]


if __name__ == "__main__":
    run_case(find_faults)
