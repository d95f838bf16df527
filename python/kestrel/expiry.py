"""How long a record may be idle."""

import math
from dataclasses import dataclass

from .errors import Invalid
from .transport import Message


@dataclass(frozen=True)
class Expiry:
    """Has a record deleted once it has had no owner, or no write, for so many seconds. Zero is never.

    Each time is rounded up to whole seconds. A restart, a move or a restore may make the delete later, and
    nothing makes it earlier. Expiry() ends the one that a record has.
    """

    unowned: float = 0
    unwritten: float = 0

    def __post_init__(self) -> None:
        if not (0 <= self.unowned < 2**32 - 1 and 0 <= self.unwritten < 2**32 - 1):
            raise Invalid(f"{self} has a time that is negative or far too long")


def expiry_terms(expiry: Expiry | None) -> Message:
    """Return the fields that a request needs. A node or sidecar of 0.7.0 would refuse even an empty one."""
    if expiry is None:
        return {}
    seconds = {"unowned_seconds": math.ceil(expiry.unowned), "unwritten_seconds": math.ceil(expiry.unwritten)}
    return {"expiry": seconds}


def expiry_of(record: Message) -> Expiry:
    seconds = record.get("expiry") or {}
    return Expiry(seconds.get("unowned_seconds", 0), seconds.get("unwritten_seconds", 0))


def cause_of(change: Message) -> str:
    cause: str = change.get("expired", "").upper()
    return "" if cause == "NOT_IDLE" else cause
