"""Kestrel's clients, which need only the standard library.

This package talks to one node's HTTP port. A controller that must fail over uses kestrel.sidecar.
"""

from .aliases import Aliases, Numbers
from .client import Answer, Census, Change, Client, FeedBatch, Host, Peer, Record, Total, space_key
from .errors import (
    AliasTaken,
    Compacted,
    Denied,
    Error,
    Exists,
    Fenced,
    Held,
    Invalid,
    NoNumber,
    NotFound,
    OverQuota,
    Refused,
    Unknown,
    VersionMismatch,
)
from .expiry import Expiry
from .identity import Identity
from .lease import Lease
from .reservations import reserve
from .session import Session

__all__ = [
    "AliasTaken",
    "Aliases",
    "Answer",
    "Census",
    "Change",
    "Client",
    "Compacted",
    "Denied",
    "Error",
    "Exists",
    "Expiry",
    "FeedBatch",
    "Fenced",
    "Held",
    "Host",
    "Identity",
    "Invalid",
    "Lease",
    "NoNumber",
    "NotFound",
    "Numbers",
    "OverQuota",
    "Peer",
    "Record",
    "Refused",
    "Session",
    "Total",
    "Unknown",
    "VersionMismatch",
    "reserve",
    "space_key",
]
