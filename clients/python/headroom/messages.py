"""The API's messages, as they are in JSON. Durations are strings such as "90s", and so are 64-bit numbers."""

from typing import Any, NotRequired, Required, TypedDict

Json = dict[str, Any]

_Class = TypedDict("_Class", {"class": str}, total=False)


class Option(TypedDict, total=False):
    """One choice. What it leaves out comes from the request."""

    path: str
    links: list[str]
    kbps: int
    group: str


class _Holder(_Class, total=False):
    owner: str
    tenant: str


class Terms(Option, _Holder, total=False):
    """What a reservation is to hold. The options come best first."""

    options: list[Option]


class HintRequest(Option, _Holder):
    id: str


class ReserveRequest(Terms, total=False):
    id: Required[str]
    ttl: Required[str]
    wait: str
    revision: str
    linksKey: str
    pathLinks: list[str]
    madeAt: str


class EnsureRequest(Terms):
    id: str
    sequence: str
    ttl: str
    wait: NotRequired[str]


class Reservation(_Class):
    id: str
    path: str
    links: list[str]
    kbps: int
    group: str
    owner: str
    tenant: str
    expiresAt: str
    revision: str
    unconfirmed: bool
    stranded: bool
    linksKey: NotRequired[str]
    incarnation: NotRequired[str]


class Rejection(_Class, total=False):
    reason: Required[str]
    link: Required[str]
    retryAfter: str
    limit: str
    edgeTime: str
    earlierMayBeLive: bool
    advisory: bool


class Decision(TypedDict, total=False):
    """It has one of admitted and rejected, unless an Ensure is outdated."""

    admitted: Reservation
    rejected: Rejection
    expiresIn: str
    outdated: bool


class EnsureResponse(Decision, total=False):
    standing: Reservation
    sequence: str


def seconds(duration: str) -> float:
    return float(duration.removesuffix("s"))


def duration(seconds: float) -> str:
    return f"{seconds:.3f}s"
