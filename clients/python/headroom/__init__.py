"""Reserve bandwidth at a Headroom edge. Client makes plain calls, and Session keeps one reservation."""

from .client import CallError, Client
from .messages import EnsureRequest, EnsureResponse, HintRequest, Json, Option, Rejection, Reservation, Terms
from .session import RejectedError, Session, Status

__all__ = [
    "CallError",
    "Client",
    "EnsureRequest",
    "EnsureResponse",
    "HintRequest",
    "Json",
    "Option",
    "RejectedError",
    "Rejection",
    "Reservation",
    "Session",
    "Status",
    "Terms",
]
