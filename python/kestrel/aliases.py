"""Further keys by which a record is found, and unique numbers."""

from collections.abc import Iterable, Sequence
from dataclasses import asdict, dataclass

from .errors import Invalid
from .transport import Message


@dataclass(frozen=True)
class Numbers:
    """A pool of unique numbers, from first to last. Its prefix ends in a slash, like "nyc/ip/".

    Each number is an alias of the record that has taken it, and is free again once that has lost the alias.
    """

    prefix: str
    first: int
    last: int

    def alias(self, number: int) -> str:
        """Return the key of a number, to resolve or remove it, or to ask for that very one."""
        return f"{self.prefix}{number}"

    def among(self, aliases: Iterable[str]) -> int | None:
        """Return the pool's number among a lease's or a record's aliases, or None."""
        for alias in aliases:
            digits = alias.rpartition("/")[2]
            number = int(digits) if digits.isdecimal() else -1
            if self.first <= number <= self.last and alias == self.alias(number):
                return number
        return None


@dataclass(frozen=True)
class Aliases:
    """Changes a record's aliases as part of a put or a creation, and applies with that or not at all.

    Those in remove go first. One in add that another record has raises AliasTaken. take adds a free number
    of each pool unless the record has one of it, or raises NoNumber.
    """

    add: Sequence[str] = ()
    remove: Sequence[str] = ()
    take: Sequence[Numbers] = ()

    def __post_init__(self) -> None:
        if any(isinstance(each, str | Numbers) for each in (self.add, self.remove, self.take)):
            raise Invalid("add, remove and take are lists")


def alias_terms(aliases: Aliases | None) -> Message:
    """Return the fields that a request needs. A node or sidecar of 0.7.0 would refuse even an empty one."""
    if aliases is None:
        return {}
    if not isinstance(aliases, Aliases):
        raise Invalid(f"aliases are a kestrel.Aliases, not a {type(aliases).__name__}")
    pools = [asdict(pool) for pool in aliases.take]
    return {"aliases": {"add": list(aliases.add), "remove": list(aliases.remove), "take": pools}}
