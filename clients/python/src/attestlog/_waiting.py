"""Waits for the calls that the native library's threads run. Those threads never enter the interpreter."""

import asyncio
import itertools
import logging
import select
from weakref import WeakKeyDictionary

from ._messages import Reader, open_response
from ._native import CompletionQueue, Session

_LOG_RECORD_ID = 0
# A signal that arrives just before `poll`, or on another thread, does not interrupt it.
_SIGNAL_CHECK_INTERVAL_MS = 250
_logger = logging.getLogger("attestlog")


def _log_record(record: bytes) -> None:
    reader = Reader(record)
    _logger.log(logging.WARNING if reader.read_bool() else logging.INFO, "%s", reader.read_text())


def _wait_until_readable(queue: CompletionQueue) -> None:
    # The system's `select` fails for descriptors from 1,024 on. eventlet removes `poll`, and has a `select` of its own.
    if hasattr(select, "poll"):
        poller = select.poll()
        poller.register(queue, select.POLLIN)
        poller.poll(_SIGNAL_CHECK_INTERVAL_MS)
    else:
        select.select([queue], [], [], _SIGNAL_CHECK_INTERVAL_MS / 1000)


def run_call(session: Session, request: bytes) -> Reader:
    """Blocks in `select`, so that signal handlers run."""
    queue = CompletionQueue()
    try:
        session.start_call(queue, 1, request)
        while True:
            _wait_until_readable(queue)
            for call_id, response in queue.take_completions():
                if call_id != _LOG_RECORD_ID:
                    return open_response(response)
                _log_record(response)
    except BaseException:
        queue.cancel_call(1)
        raise


class _Dispatcher:
    """Completes the futures of one event loop, which wakes once for all that are ready."""

    def __init__(self) -> None:
        self.queue = CompletionQueue()
        self.futures: dict[int, asyncio.Future[bytes]] = {}
        self.call_ids = itertools.count(1)

    def complete_futures(self) -> None:
        for call_id, response in self.queue.take_completions():
            if call_id == _LOG_RECORD_ID:
                _log_record(response)
            elif (future := self.futures.pop(call_id, None)) and not future.done():
                future.set_result(response)


_dispatchers: WeakKeyDictionary[asyncio.AbstractEventLoop, _Dispatcher] = WeakKeyDictionary()


async def await_call(session: Session, request: bytes) -> Reader:
    loop = asyncio.get_running_loop()
    if (dispatcher := _dispatchers.get(loop)) is None:
        dispatcher = _dispatchers[loop] = _Dispatcher()
        loop.add_reader(dispatcher.queue.fileno(), dispatcher.complete_futures)
    call_id = next(dispatcher.call_ids)
    future: asyncio.Future[bytes] = loop.create_future()
    dispatcher.futures[call_id] = future
    try:
        session.start_call(dispatcher.queue, call_id, request)
        return open_response(await future)
    except asyncio.CancelledError:
        dispatcher.futures.pop(call_id, None)
        dispatcher.queue.cancel_call(call_id)
        raise
