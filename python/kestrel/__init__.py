"""A client for Kestrel's HTTP/JSON API that needs only the standard library."""

from .client import Answer, Change, Client, Host, Record
from .errors import Denied, Error, Fenced, Held, Invalid, NotFound, Refused, Unknown, VersionMismatch
from .session import Lease, Session

__all__ = [
    "Answer",
    "Change",
    "Client",
    "Denied",
    "Error",
    "Fenced",
    "Held",
    "Host",
    "Invalid",
    "Lease",
    "NotFound",
    "Record",
    "Refused",
    "Session",
    "Unknown",
    "VersionMismatch",
]
