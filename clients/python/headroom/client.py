"""The plain calls, as JSON over HTTP."""

import codecs
import collections
import contextlib
import functools
import http.client
import ipaddress
import json
import os
import selectors
import ssl
import urllib.parse
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, Self, cast

from .credential import Credential, CredentialFile
from .deadline import Deadline
from .messages import Decision, EnsureRequest, EnsureResponse, HintRequest, Json, Reservation, ReserveRequest

_MOST_IDLE = 8
_EDGE, _SUBSCRIBER = "Headroom-Edge", "Headroom-Subscriber"
_JSON = {"Content-Type": "application/json"}
_TRANSIENT = ("unavailable", "deadline_exceeded", "internal", "canceled", "unknown")
_CODES = (
    *_TRANSIENT,
    *("invalid_argument", "not_found", "already_exists", "permission_denied", "resource_exhausted", "failed_precondition"),
    *("aborted", "out_of_range", "unimplemented", "data_loss", "unauthenticated"),
)

codecs.lookup("idna")  # The first connection would import it, and a child that was forked meanwhile would wait for that for ever.


class CallError(Exception):
    """A call has failed. Go by the reason, such as "ID_ENDED". A rejection is an answer, and no error."""

    def __init__(self, code: str, reason: str, message: str) -> None:
        super().__init__(f"{reason}: {message}")
        self.code, self.reason = code, reason

    @property
    def transient(self) -> bool:
        """The same call may succeed later, and this attempt may have taken effect."""
        return self.reason == "OVERLOADED" or self.code in _TRANSIENT


class _UnsentError(CallError):
    """No connection could be made."""


def _read_answer(status: int, body: bytes) -> Json:
    try:
        answer = json.loads(body)
    except ValueError:
        answer = None
    if not isinstance(answer, dict) or (status != 200 and answer.get("code") not in _CODES):
        raise CallError("unknown", "UNKNOWN", f"HTTP status {status} came with no answer of an edge's")
    if status == 200:
        return answer
    match answer.get("details"):
        case [{"type": "google.rpc.ErrorInfo", "debug": {"reason": str(reason)}}, *_]:
            pass
        case _:
            reason = "UNKNOWN"
    raise CallError(answer["code"], reason, answer.get("message", ""))


@functools.cache
def _system_roots() -> ssl.SSLContext:
    return ssl.create_default_context()


def _is_loopback(host: str) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


class _Address:
    """One node, and the idle connections to it."""

    def __init__(self, url: str, credential: Callable[[], Credential]) -> None:
        parts = urllib.parse.urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.path.strip("/"):
            raise ValueError(f"{url!r} is not an address such as https://10.0.0.1:7101")
        self._url, self._host, self._secure, self.credential = url, parts.hostname, parts.scheme == "https", credential
        self._port = parts.port or (443 if self._secure else 80)
        self._authorization()
        # A process uses only the connections that it has opened. A deque needs no lock, which a fork could leave held.
        self._idle: dict[int, collections.deque[http.client.HTTPConnection]] = {}

    def _authorization(self) -> dict[str, str]:
        token = self.credential().token
        if token and not self._secure and not _is_loopback(self._host):
            raise ValueError(f"refusing to send a token to {self._url} without TLS: use https")
        return {"Authorization": f"Bearer {token}"} if token else {}

    def post(self, path: str, body: bytes, headers: Mapping[str, str], timeout: float) -> tuple[Json, str]:
        """Returns the answer, and the edge that gave it if a gateway says which."""
        deadline, headers = Deadline(timeout), {**headers, **self._authorization()}
        connection = self._take_idle() or self._connect(timeout)
        try:
            deadline.bind(connection)
            connection.request("POST", path, body, headers)
            response = connection.getresponse()
            answer = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            if isinstance(error, TimeoutError):
                self.close()  # A router that has forgotten this connection has forgotten the idle ones too.
                raise CallError("deadline_exceeded", "TIMED_OUT", f"{self._url} did not answer in time") from error
            raise CallError("unavailable", "UNAVAILABLE", f"the connection to {self._url} broke: {error}") from error
        idle = self._idle.setdefault(os.getpid(), collections.deque())
        if connection.sock and len(idle) < _MOST_IDLE:
            idle.append(connection)
        else:
            connection.close()
        return _read_answer(response.status, answer), response.getheader(_EDGE, "")

    def _pop_idle(self) -> Iterator[http.client.HTTPConnection]:
        for process in self._idle.keys() - {os.getpid()}:
            for inherited in self._idle.pop(process, ()):
                inherited.close()  # That sends nothing, so the parent's copy stays open.
        with contextlib.suppress(KeyError, IndexError):
            while True:
                yield self._idle[os.getpid()].pop()

    def _take_idle(self) -> http.client.HTTPConnection | None:
        for connection in self._pop_idle():
            with selectors.DefaultSelector() as selector:
                selector.register(connection.sock, selectors.EVENT_READ)
                if not selector.select(0):  # Only its end could be waiting to be read.
                    return connection
            connection.close()
        return None

    def _connect(self, timeout: float) -> http.client.HTTPConnection:
        connection = (
            http.client.HTTPSConnection(self._host, self._port, timeout=timeout, context=self.credential().tls or _system_roots())
            if self._secure
            else http.client.HTTPConnection(self._host, self._port, timeout=timeout)
        )
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            raise _UnsentError("unavailable", "UNAVAILABLE", f"cannot reach {self._url}: {error}") from error
        return connection

    def close(self) -> None:
        for connection in self._pop_idle():
            connection.close()


def _edge_led_by(address: _Address, headers: Mapping[str, str], timeout: float) -> str | None:
    """Returns None if the node does not lead, and "" if its answer leaves the edge open."""
    answer, _ = address.post("/headroom.v1.DirectoryService/GetLead", b"{}", headers, timeout)
    if not int(answer.get("lead") or 0):
        return None
    pair = [half for half in (answer["node"], answer.get("partner")) if half]
    return next((half["id"] for half in pair if half.get("standby") or len(pair) == 1), "")


class Client:
    """Calls one edge, or a gateway. Threads and forked processes may share it. It follows no redirect, and uses no proxy.

    Give both addresses of an edge that has a standby. A call goes on to the other if the first has done nothing with it.
    After any other failure that may pass, the next call begins at the other. The timeout is for each address that a call tries.
    """

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        token: str = "",
        ca: str = "",
        edge: str = "",
        subscriber: str = "",
        timeout: float = 12,
    ) -> None:
        given = Credential.of(token or "", ca)
        urls = [addresses] if isinstance(addresses, str) else addresses
        self._addresses = [_Address(url, lambda: given) for url in urls]
        if not self._addresses:
            raise ValueError("give the edge's address")
        headers = {**_JSON, _EDGE: edge, _SUBSCRIBER: subscriber}
        self._headers = {name: value for name, value in headers.items() if value}
        self._timeout, self._leader = timeout, 0
        # One of two addresses may pass to another edge. So unless the caller names the edge, the first leader to answer does.
        self._edge = "" if edge or subscriber or len(self._addresses) == 1 else None
        # If the caller names either, this is the edge that has answered first. Its name tells a moved address from a moved subscriber.
        self._home = None if subscriber or (edge and len(self._addresses) > 1) else ""

    @classmethod
    def from_credential(cls, addresses: str | Sequence[str], file: str | os.PathLike[str], **options: Any) -> Self:
        """Takes the token and the CA from a file such as the cluster's client.json, and again whenever that changes."""
        credential = CredentialFile(file)
        client = cls(addresses, token=credential.latest().token, **options)
        for address in client._addresses:
            address.credential = credential.latest
        return client

    def call(self, method: str, request: Mapping[str, object], timeout: float | None = None) -> Json:
        """Calls any method of AdmissionService that is not a stream, or raises CallError."""
        return self._send(method, request, self._headers, timeout)[0]

    def _call_at(self, edge: str | None, method: str, request: Mapping[str, object], timeout: float) -> tuple[Json, str]:
        """Also returns the edge that has answered. Given that, a session's call reaches it again after its subscriber has moved."""
        if not edge:
            try:
                return self._send(method, request, self._headers, timeout)
            except CallError as error:
                if edge is None or error.reason != "WRONG_EDGE":
                    raise
            edge = self._home
        headers = {name: value for name, value in self._headers.items() if name != _SUBSCRIBER}
        return self._send(method, request, headers | ({_EDGE: edge} if edge else {}), timeout)

    def _send(self, method: str, request: Mapping[str, object], headers: Mapping[str, str], timeout: float | None) -> tuple[Json, str]:
        path, body = f"/headroom.v1.AdmissionService/{method}", json.dumps(request).encode()
        at, untried, refusal = self._leader, len(self._addresses), None
        while True:
            try:
                return self._post(self._addresses[at], path, body, headers, timeout or self._timeout)
            except CallError as error:
                if error.reason == "WRONG_EDGE" and self._home is None:  # No edge has answered yet, so the address may have passed.
                    refusal = error
                elif not error.transient:
                    raise
                self._leader = at = (at + 1) % len(self._addresses)
                untried -= 1
                if not (error is refusal or isinstance(error, _UnsentError) or error.reason == "NOT_LEADER"):
                    raise
                if not untried:
                    raise refusal or error  # noqa: B904

    def _post(self, address: _Address, path: str, body: bytes, headers: Mapping[str, str], timeout: float) -> tuple[Json, str]:
        if self._edge is None:
            self._learn_edge(address, timeout)
        try:
            answer, edge = address.post(path, body, {**headers, _EDGE: self._edge} if self._edge else headers, timeout)
        except CallError as error:
            if error.reason == "WRONG_EDGE" and (self._edge or self._has_passed(address, timeout)):
                raise _UnsentError("unavailable", "UNAVAILABLE", f"an address has passed to another edge: {error}") from error
            raise
        if self._home is None and not edge:
            with contextlib.suppress(CallError):  # The next call asks again.
                if (home := self._headers.get(_EDGE) or _edge_led_by(address, self._headers, timeout)) is not None:
                    self._home = home
        return answer, edge

    def _learn_edge(self, address: _Address, timeout: float) -> None:
        try:
            if (edge := _edge_led_by(address, self._headers, timeout)) is not None:
                self._edge = edge
        except CallError as error:  # The call itself will show whether any other failure matters.
            if error.transient:
                raise _UnsentError(error.code, error.reason, str(error).removeprefix(f"{error.reason}: ")) from error

    def _has_passed(self, address: _Address, timeout: float) -> bool:
        try:
            if self._home:
                _edge_led_by(address, {**_JSON, _EDGE: self._home}, timeout)
        except CallError as error:
            return error.reason == "WRONG_EDGE"
        return False

    def ensure(self, request: EnsureRequest) -> EnsureResponse:
        return cast(EnsureResponse, self.call("Ensure", request))

    def reserve(self, request: ReserveRequest) -> Decision:
        return cast(Decision, self.call("Reserve", request))

    def extend(self, id: str, ttl: str, **fields: str) -> Decision:
        return cast(Decision, self.call("Extend", {"id": id, "ttl": ttl, **fields}))

    def modify(self, id: str, **fields: object) -> Decision:
        return cast(Decision, self.call("Modify", {"id": id, **fields}))

    def release(self, id: str, **fields: str | int) -> None:
        self.call("Release", {"id": id, **fields})

    def get(self, id: str, **fields: str) -> Reservation:
        return cast(Reservation, self.call("Get", {"id": id, **fields})["reservation"])

    def hint(self, request: HintRequest) -> None:
        """Says that a request with this id is likely within a second, so that the edge fetches the quota."""
        self.call("Hint", request)

    def close(self) -> None:
        """Closes the idle connections."""
        for address in self._addresses:
            address.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
