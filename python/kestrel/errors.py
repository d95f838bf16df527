"""What a call can fail with. Every error but Unknown says that it did not and will not take effect."""

from typing import Any


class Error(Exception):
    """The base of this package's errors."""

    # Whether an acquire ran into its session's own dealings, so that another will soon fare better.
    ask_again = False
    # Whether the node says that it is stopping or starting.
    unavailable = False


class Unknown(Error):
    """The request may or may not have taken effect."""


class Fenced(Error):
    """The fence is not the record's current one."""


class Held(Error):
    """Another session owns the record."""


class NotFound(Error):
    """The record does not exist."""


class Invalid(Error):
    """The request is malformed, past a limit, or names an unknown home."""


class Refused(Error):
    """Any other refusal, such as overload or a cell without a majority."""


class VersionMismatch(Refused):
    """The record is not at the expected version."""


class Exists(Refused):
    """A record that was to be created exists."""


class Denied(Refused):
    """The certificate does not allow the request."""


class OverQuota(Refused):
    """A new record, or a larger value, would pass an operator's quota."""


class AliasTaken(Refused):
    """Another record has an alias, or is itself at the alias's key."""


class NoNumber(Refused):
    """A pool of numbers has none that is free."""


class Compacted(Refused):
    """A watch or a feed starts before the oldest change that is kept."""


_UNAVAILABLE = 14
# Each of the API's failure reasons has a gRPC status code of its own, but for EXISTS.
_BY_CODE: dict[int, type[Error]] = {
    3: Invalid,
    5: NotFound,
    6: Held,
    7: Denied,
    8: Refused,
    9: Fenced,
    10: VersionMismatch,
    11: Compacted,
    16: Refused,
}
_BY_FLAG: dict[str, type[Error]] = {"over_quota": OverQuota, "alias_taken": AliasTaken, "no_number": NoNumber}


def from_status(status: dict[str, Any]) -> Error:
    """Return the error for a google.rpc.Status."""
    exists = any(detail.get("reason") == "EXISTS" for detail in status.get("details", ()))
    kind = Exists if exists else _BY_CODE.get(status.get("code", 2), Unknown)
    for flag, flagged in _BY_FLAG.items():
        if any(detail.get(flag) for detail in status.get("details", ())):
            kind = flagged
    error = kind(status.get("message", ""))
    error.ask_again = any(detail.get("ask_again") for detail in status.get("details", ()))
    error.unavailable = status.get("code") == _UNAVAILABLE
    return error
