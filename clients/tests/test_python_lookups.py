"""A lookup gets its outcomes, whatever the size of their proofs."""

import asyncio
import struct
import threading

from attestlog import AsyncClient, Status, create_transfer
from mock_server import create_client, serve_proofs
from proof_builder import build_proof

MAX_IDS_PER_REPLY = 256


def announce_large_reply(handler):
    handler.send_response(200)
    handler.send_header("Content-Length", str(33 << 20))
    handler.end_headers()


def test_lookup_whose_reply_is_too_large_is_split(start_server):
    def get_reply(request):
        if struct.unpack_from("<I", request.body, 9)[0] > MAX_IDS_PER_REPLY:
            return announce_large_reply
        return serve_proofs(*(proof for transfer, proof in proofs.items() if transfer.id.bytes in request.body))

    transfers = [create_transfer(1, 2, 3) for _ in range(MAX_IDS_PER_REPLY + 10)]
    proofs = {transfer: build_proof(transfer) for transfer in (transfers[0], transfers[-1])}
    outcomes = create_client(start_server(get_reply=get_reply), timeout=30).look_up_outcomes(transfers)
    assert [outcomes[0].status, outcomes[-1].status] == [Status.COMMITTED] * 2


def test_concurrent_lookups_with_one_min_height_share_requests(start_server):
    lookup_count, are_all_started = 400, threading.Event()
    server = start_server(get_reply=lambda _: are_all_started.wait(60) and serve_proofs())

    async def look_up_concurrently():
        client = create_client(server, client_type=AsyncClient, timeout=60)
        ids = [create_transfer(1, 2, 3).id for _ in range(lookup_count)]
        lookups = asyncio.gather(*(client.look_up_outcomes([transfer_id], min_height=5) for transfer_id in ids))
        await asyncio.sleep(0)
        are_all_started.set()
        return await lookups

    assert {outcome.status for [outcome] in asyncio.run(look_up_concurrently())} == {Status.PENDING}
    requests = [request for request in server.requests if request.query == "Lookup"]
    assert {struct.unpack_from("<Q", request.body)[0] for request in requests} == {5}
    assert len(requests) < lookup_count
