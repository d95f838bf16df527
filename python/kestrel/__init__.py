"""A client for Kestrel's HTTP/JSON API that needs only the standard library."""

from .client import Answer, Change, Client, Host, Record, space_key
from .errors import Denied, Error, Exists, Fenced, Held, Invalid, NotFound, Refused, Unknown, VersionMismatch
from .identity import Identity
from .lease import Lease
from .session import Session

__all__ = [
    "Answer",
    "Change",
    "Client",
    "Denied",
    "Error",
    "Exists",
    "Fenced",
    "Held",
    "Host",
    "Identity",
    "Invalid",
    "Lease",
    "NotFound",
    "Record",
    "Refused",
    "Session",
    "Unknown",
    "VersionMismatch",
    "space_key",
]
