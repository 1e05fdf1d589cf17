"""A reservation that follows one screen's wishes, on Ensure. docs/coding/clients.md has the rules that every client follows."""

import copy
import datetime
import logging
import math
import os
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Self, TypeVar, cast

from .client import CallError, Client
from .messages import EnsureResponse, Json, Option, Rejection, Reservation, Terms, duration, seconds
from .stopwatch import now

_WAKE_CHECK = 0.1  # No wait is longer, since a wait does not count a suspension.
_DRIFT = 1.001  # Two clocks may run apart by this much.
_LEAP = 2**32  # Calls that a box made before its restart may yet arrive, with sequences up to this far above the edge's.
_AGE = 2**42  # No clock is so many milliseconds behind.
_LOOKS = 3  # Late calls of its own may get in the way of a wish so often.
_NOT_OURS = ("ID_IN_USE", "OUTDATED")
_OVER = (*_NOT_OURS, "ID_ENDED", "MAYBE_LOST")

_T = TypeVar("_T")


class RejectedError(Exception):
    """The edge has no room for a wish."""

    def __init__(self, rejection: Rejection) -> None:
        super().__init__(f"{rejection['reason']} on {rejection.get('link', '')!r}")
        self.rejection, self.reason = rejection, rejection["reason"]

    @property
    def transient(self) -> bool:
        """Asking again may succeed within moments."""
        return self.reason in ("REASON_QUOTA_ON_ITS_WAY", "REASON_CATCHING_UP", "REASON_REJECTED_BEFORE")


Failure = CallError | RejectedError


@dataclass(frozen=True)
class Status:
    """What may flow now. If playing is None, nothing may."""

    playing: Terms | None = None
    reservation: Reservation | None = None  # It shows the option that was taken. It is None if only advice lets the wish play.
    advice: Rejection | None = None  # The edge would have rejected the wish, but does not enforce that.
    error: Failure | None = None  # This is why a wish has failed, or been lost.
    trying: bool = False  # The session is asking for a wish, and another status will follow.


def _covered_rate(held: Reservation, wish: Terms) -> int:
    """Returns the highest rate of the wish's options that a reservation has room for, or zero."""

    def rate(option: Option) -> int:
        route, kbps = option if option.get("path") or option.get("links") else wish, int(option.get("kbps") or wish.get("kbps", 0))
        same_route = held["path"] == route["path"] if route.get("path") else sorted(held["links"]) == sorted(route.get("links", ()))
        return kbps if same_route and held["group"] == (option.get("group") or wish.get("group") or "") and held["kbps"] >= kbps else 0

    return max(map(rate, wish.get("options") or [Option()]))


def _holder(wish: Terms | Reservation) -> dict[str, object]:
    return {field: wish.get(field) or "" for field in ("class", "owner", "tenant")}


def _may_be_for(held: Reservation, wish: Terms) -> bool:
    return _holder(held)["owner"] == _holder(wish)["owner"] and _covered_rate(held, wish) > 0


class Session:
    """Keeps the latest wish reserved under one id, and tells on_change what may flow.

    on_change runs on the session's thread, before the next call to the edge, so it must stop the stream and return quickly.
    A new wish is asked for until the patience is over. The ttl and the patience are in seconds.
    A session stays with the process that made it. In a forked child it reports nothing, tune raises, and release does nothing.
    """

    def __init__(self, client: Client, id: str, on_change: Callable[[Status], None], *, ttl: float = 90, patience: float = 5) -> None:
        if ttl <= 0:
            raise ValueError("the ttl must be above zero")
        self._client, self._id, self._on_change, self._ttl, self._patience = client, id, on_change, ttl, patience
        self._timeout = min(2, ttl / 6)
        self._process = os.getpid()
        self._wake = threading.Event()
        self._lock = threading.Lock()
        self._latest: Terms | None = None  # The thread has yet to take this up.
        self._closed = False
        # The rest is the thread's.
        self._status = Status()
        self._played: Terms | None = None  # A change that fails goes back to this.
        self._sequence = 0
        self._ours, self._asked = False, Terms()  # The id may be live by this session's doing, and for which wish.
        self._held_until, self._edge = -math.inf, ""  # An answer has shown that it is, for so long and at this edge.
        self._misses = 0  # So many renewals in a row have failed. That edge and the subscriber's take turns, at every address.
        self._former: Terms | None = None  # This wish had another holder. A late call or a lost disk may bring it back.
        self._unwished = False  # The last answer showed the id as live with other terms, which the call has renewed.
        self._booked, self._expiry = -math.inf, math.inf  # The booking's end by the stopwatch, and as the edge states it.
        self._until = -math.inf  # The wish is given up then.
        self._moved = False  # It has freed room at another edge, which takes a moment to reach this one.
        self._first: Json = {}  # This was the first answer to it that showed the present links.
        self._thread = threading.Thread(target=self._run, name=f"headroom {id}", daemon=True)
        self._thread.start()

    def tune(self, wish: Terms) -> None:
        """States a new wish, and returns at once. The last one wins."""
        if self._inherited():
            raise RuntimeError("the session belongs to the process that made it; make a new one after a fork")
        with self._lock:
            if self._closed:
                raise RuntimeError("the session has been released")
            self._latest = copy.deepcopy(wish)
        self._wake.set()

    def release(self) -> None:
        """Stops the stream, and ends the session. If the edge cannot be told within the patience, the reservation expires."""
        if self._inherited():
            return
        self._closed = True
        self._wake.set()
        if threading.current_thread() is not self._thread:
            self._thread.join()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.release()

    def _inherited(self) -> bool:
        return os.getpid() != self._process

    def _run(self) -> None:
        while not self._closed:
            self._sleep(math.inf)
            with self._lock:
                wish, self._latest = self._latest, None
            error = None
            while wish is not None and not self._interrupted():
                self._report(Status(error=error, trying=True))
                try:
                    error = self._keep(wish)
                except Exception as fault:  # The thread must live to stop the stream.
                    error = CallError("internal", "INTERNAL", f"the edge's answer cannot be read: {fault!r}")
                if error and (self._status.playing is not None or self._played is wish or error.reason in _OVER):
                    self._played = None
                wish = self._played if error else None
            if error:
                if self._status.playing is None:  # The caller may answer the error with another wish, and would do so each time.
                    self._drop_unwished()
                self._report(Status(error=error))
                self._drop_unwished()
        if self._status.playing is not None or self._status.trying:
            self._report(Status())
        self._release()

    def _keep(self, wish: Terms) -> Failure | None:
        """Asks for a wish, and renews it. It returns why that has ended, or None if the caller has ended it."""
        self._raise_sequence()
        self._booked, self._expiry, self._until = -math.inf, math.inf, now() + self._patience
        self._moved, self._first = False, {}
        error: Failure | None = None
        looks = 0
        if self._ours and _holder(self._asked) != _holder(wish):
            self._former = self._asked
        while now() < self._until and not self._interrupted():
            sent, overdue = now(), error is not None and error.reason == "OVERDUE" and self._status.playing is None
            # Its old reservation is in the way after a blackout, or if that has another holder. Nothing flows on it.
            clears = self._ours and (overdue or (self._holding_edge() is not None and _holder(self._asked) != _holder(wish)))
            answer = self._clear(overdue) if clears else self._ensure(wish, self._sequence)
            if isinstance(answer, CallError) and answer.reason == "ID_IN_USE" and (self._played is None or self._former) and looks < _LOOKS:
                answer = self._look(wish, answer)
                if isinstance(answer, dict):
                    looks += 1
                    continue
            if answer is None:
                break
            if clears and not (isinstance(answer, CallError) and answer.transient):
                self._ours, self._held_until = False, -math.inf
                continue
            if not isinstance(answer, CallError) and answer.get("outdated") and self._played is None:
                self._sequence = int(answer["sequence"]) + _LEAP  # This box has restarted, with a clock that is behind.
                continue
            if error := answer if isinstance(answer, CallError) else self._weigh(wish, cast(EnsureResponse, answer), sent):
                self._ours = error.reason not in _NOT_OURS
                if error.reason in _OVER:
                    self._held_until = -math.inf
                if overdue and error.reason == "OVERDUE":  # The Release was below the edge's sequence, which this error does not show.
                    self._sequence += _AGE
                passing = error.transient or (self._moved and isinstance(error, RejectedError))
                if error.reason in _OVER or (self._status.playing is None and not passing):
                    return error
            self._sleep(min(now() + self._pause(error), self._until))
        if now() < self._until:
            return None
        return error or CallError("deadline_exceeded", "TIMED_OUT", "the edge did not answer in time")

    def _pause(self, error: Failure | None) -> float:
        left = self._until - now()
        if error is None:
            return min(left / 3, 10 if self._status.advice else math.inf)
        least = self._timeout / 8 if isinstance(error, CallError) else 0.02
        return max(least, (self._booked - now()) / 8) * random.uniform(1, 2)  # Boxes that fail together must not return together.

    def _weigh(self, wish: Terms, answer: EnsureResponse, sent: float) -> Failure | None:
        if answer.get("outdated"):
            return CallError("aborted", "OUTDATED", "another caller is using the id")
        held, rejected = answer.get("admitted") or answer.get("standing"), answer.get("rejected")
        rate = _covered_rate(self._as_first_named(held), wish) if held else 0
        self._unwished = held is not None and not rate
        if held and 0 < rate < held["kbps"]:  # A lower rate has been rejected, and a repeat is not weighed again.
            held = {**held, "kbps": rate}
            self._raise_sequence()
        if held:
            self._held_until = sent + seconds(answer["expiresIn"]) / _DRIFT
        elif not (rejected and rejected.get("earlierMayBeLive")):
            self._held_until = -math.inf
        if held and not self._unwished:
            self._book(held, sent + seconds(answer["expiresIn"]) / _DRIFT - self._timeout / 4)
        elif held or self._booked <= now() or (rejected and not rejected.get("earlierMayBeLive")):
            held, self._booked, self._expiry = None, -math.inf, math.inf
            self._raise_sequence()  # A repeat is not weighed again.
        if rejected and rejected.get("advisory"):
            self._until = max(self._booked, sent + self._ttl)
            self._play(Status(wish, held, advice=rejected))
            return None
        if self._booked > now():
            self._until = self._booked
            self._play(Status(wish, held or self._status.reservation))
        elif self._status.playing is not None:
            excused = self._status.advice and rejected and RejectedError(rejected).transient
            self._until = min(self._until, now() + self._patience) if excused else -math.inf
        if rejected:
            return RejectedError(rejected)
        return None if self._booked > now() else CallError("aborted", "NOT_HELD", "the id does not hold the wish")

    def _as_first_named(self, held: Reservation) -> Reservation:
        """Links may be renamed while a wish plays, but their key stays."""
        if (key := held.get("linksKey")) and key == self._first.get("linksKey"):
            return {**held, "links": self._first["links"]}
        self._first = dict(held)
        return held

    def _book(self, held: Reservation, until: float) -> None:
        # An edge that was frozen grants less than it thinks, so the booking moves no further than the stated expiry has.
        expiry = datetime.datetime.fromisoformat(held["expiresAt"]).timestamp()
        if expiry >= self._expiry:
            until = min(until, self._booked + (expiry - self._expiry) * _DRIFT)
        self._booked, self._expiry = until, expiry

    def _play(self, status: Status) -> None:
        def shown(s: Status) -> object:
            held = s.reservation
            return s.playing, held and (held["path"], held["group"], held["kbps"]), s.advice and s.advice["reason"]

        self._played = status.playing
        if shown(status) != shown(self._status):
            self._report(status)

    def _report(self, status: Status) -> None:
        self._status = status
        try:
            self._on_change(status)
        except Exception:
            logging.getLogger(__name__).exception("on_change has failed")
        if self._inherited():  # on_change has forked, and this is the child's copy of the thread.
            raise SystemExit

    def _raise_sequence(self) -> None:
        self._sequence = max(self._sequence + 1, time.time_ns() // 1_000_000)

    def _holding_edge(self) -> str | None:
        return self._edge if now() < self._held_until else None

    def _request(self, wish: Terms, sequence: int) -> Json:
        wait = duration(min(0.2, self._timeout / 2))
        return {**wish, "id": self._id, "sequence": str(sequence), "ttl": duration(self._ttl), "wait": wait}

    def _ensure(self, wish: Terms, sequence: int) -> Json | CallError | None:
        """A renewal goes to the edge that holds the reservation, and a new wish to the one that serves the subscriber now."""
        self._ours, self._asked = True, wish
        request = self._request(wish, sequence)
        holding = self._holding_edge() if self._status.playing is not None else None
        at = None if holding and self._misses // len(self._client._addresses) % 2 else holding
        reply = self._ask(lambda: self._client._call_at(at, "Ensure", request, self._timeout))
        self._misses = self._misses + 1 if holding and isinstance(reply, CallError) else 0
        if not isinstance(reply, tuple):
            return reply
        answer, edge = reply
        passes = answer.get("admitted") or (answer.get("rejected") or {}).get("advisory")
        if not edge or self._holding_edge() in (None, "", edge) or (holding and passes):
            self._edge = edge
            return answer
        if holding:
            self._raise_sequence()  # A repeat is not weighed again.
            return CallError("unavailable", "UNAVAILABLE", "its edge does not renew it, and the subscriber's new one has no room")
        self._clear()  # The subscriber has moved, and what it has left behind may have been in the way.
        self._held_until, self._moved = -math.inf, True
        return self._ensure(wish, self._sequence)

    def _look(self, wish: Terms, in_use: CallError) -> Json | CallError | None:
        """The id may be this box's own, with another holder. An Ensure that is outdated has the edge show that."""
        sent = now()
        answer = self._ensure(wish, 1)
        if isinstance(answer, dict) and (old := answer.get("standing")):
            if _holder(old)["owner"] != _holder(wish)["owner"] and not (self._former and _may_be_for(old, self._former)):
                return in_use
            self._asked = cast(Terms, {**wish, **_holder(old), "tenant": _holder(wish)["tenant"]})
            self._held_until = sent + seconds(answer["expiresIn"]) / _DRIFT
            self._raise_sequence()
        return answer

    def _drop_unwished(self) -> None:
        """Nothing flows on it, and each wish that fails would renew it."""
        if self._ours and self._unwished and not self._interrupted():
            self._until = now() + self._timeout
            self._clear()

    def _clear(self, overdue: bool = False) -> Json | CallError | None:
        release, self._unwished = self._releaser(overdue), False
        self._raise_sequence()  # A late copy must not end what follows.
        return self._ask(release)

    def _ask(self, call: Callable[[], _T]) -> _T | CallError | None:
        """Makes a call. It returns None if the wish ends first."""
        answer: Future[_T | CallError] = Future()

        def send() -> None:
            try:
                answer.set_result(call())
            except CallError as error:
                answer.set_result(error)
            except (TypeError, ValueError) as error:
                answer.set_result(CallError("invalid_argument", "INVALID_REQUEST", str(error)))
            except Exception as fault:  # The process may be out of files. With no result, the session would never ask again.
                answer.set_result(CallError("internal", "INTERNAL", repr(fault)))
            self._wake.set()

        try:
            threading.Thread(target=send, daemon=True).start()
        except RuntimeError as fault:  # The process is out of threads.
            return CallError("internal", "INTERNAL", repr(fault))
        self._sleep(self._until, answer.done)
        return answer.result() if answer.done() and now() < self._until and not self._interrupted() else None

    def _releaser(self, overdue: bool = False) -> Callable[[], Json]:
        """Returns a call that releases the id. It looks first, unless an answer has shown that the id is this session's or overdue."""
        at, wish, sequence = self._holding_edge(), self._asked, str(self._sequence)
        name = {"id": self._id, "tenant": _holder(wish)["tenant"]}

        def may_be_ours() -> bool:
            try:
                held = self._client.call("Get", name, self._timeout)["reservation"]
            except CallError as error:
                if error.code == "not_found" or error.reason == "OVERDUE":
                    return True
                raise
            # Only an Ensure tells whether Reserve has made it, by ID_IN_USE. With this sequence it changes nothing.
            return _may_be_for(held, wish) and "outdated" in self._client.call("Ensure", self._request(wish, 1), self._timeout)

        def release() -> Json:
            if at is None and not overdue and not may_be_ours():
                return {}
            return self._client._call_at(at, "Release", {**name, "sequence": sequence}, self._timeout)[0]

        return release

    def _release(self) -> None:
        end = now() + self._patience
        while self._ours and now() < end:
            try:
                self._releaser()()
                return
            except CallError as error:
                if not error.transient:
                    return
                time.sleep(self._timeout / 8)

    def _interrupted(self) -> bool:
        return self._closed or self._latest is not None

    def _sleep(self, end: float, done: Callable[[], bool] = bool) -> None:
        while (left := end - now()) > 0 and not self._interrupted() and not done():
            self._wake.wait(min(left, _WAKE_CHECK) if end < math.inf else None)
            self._wake.clear()
