"""Runs the check that the first argument names, against the edge at the second."""

import contextlib
import os
import queue
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from unittest import mock

import headroom

client = headroom.Client(sys.argv[2])
statuses: queue.Queue[headroom.Status] = queue.Queue()


def fork(work: Callable[[], None]) -> int:
    if child := os.fork():
        return child
    try:
        signal.alarm(60)
        work()
        os._exit(0)
    except BaseException:
        traceback.print_exc()
        os._exit(1)


def playing(id: str, ttl: float) -> headroom.Session:
    session = headroom.Session(client, id, statuses.put, ttl=ttl, patience=30)
    session.tune({"path": "iptv", "kbps": 64})
    assert statuses.get().trying and statuses.get().playing
    return session


def workers_hear_their_own_answers() -> None:
    def work() -> None:
        for n in range(30):
            id = f"{os.getpid()}-{n}"
            answer = client.reserve({"id": id, "path": "iptv", "kbps": 1, "ttl": "60s", "wait": "5s"})
            assert answer["admitted"]["id"] == id, (id, answer)

    work()
    workers = [fork(work) for _ in range(4)]
    work()
    assert not any(os.waitpid(worker, 0)[1] for worker in workers)


def session_stays_with_the_parent() -> None:
    def child() -> None:
        with contextlib.suppress(RuntimeError):
            session.tune({"path": "iptv", "kbps": 128})
            raise AssertionError("a wish was taken that nobody will ask for")
        session.release()
        playing("child", 30).release()
        client.close()

    with playing("parent", 30) as session:
        assert not os.waitpid(fork(child), 0)[1]
        assert client.get("parent")["kbps"] == 64 and statuses.empty()


def calls_import_nothing() -> None:
    """A child that is forked during another thread's import waits for that for ever."""
    before = set(sys.modules)
    playing("first", 30).release()
    assert set(sys.modules) == before, set(sys.modules) - before


def session_outlasts_a_lack_of_threads() -> None:
    with playing("cramped", 9):
        with mock.patch.object(threading.Thread, "start", side_effect=RuntimeError("can't start new thread")) as start:
            while not start.called:
                time.sleep(0.01)
        time.sleep(7)
        assert statuses.empty(), statuses.get()


globals()[sys.argv[1]]()
