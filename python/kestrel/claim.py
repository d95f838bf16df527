"""An acquire that has not returned."""

import secrets
from dataclasses import dataclass, field

from .clock import now
from .lease import Attachment, Lease
from .transport import Message


@dataclass
class Claim:
    """One request of an acquire, and what the session has heard of it."""

    key: str
    terms: Message
    # The sequence of the session's next renewal when the request was made.
    date: int
    id: int = field(default_factory=lambda: secrets.randbits(63) | 1)
    lease: Lease | None = None
    mates: list[Lease] = field(default_factory=list)
    # Where the request was accepted, and at which epoch of its home.
    accepted: Attachment | None = None
    epoch: int = 0
    # The epoch at which the home last set out, and where the request's place is once it has arrived.
    frozen: float = 0
    moved: Attachment | None = None
    disturbed: bool = False
    # The highest fence of the key whose end has overtaken the answer.
    revoked: int = 0
    deleted: bool = False
    # Whether its cancel found it still in the queue, so that it had no effect.
    undone: bool = False
    # Whether the session has given up a grant of the key meanwhile, which the request may have run into.
    crossed: bool = False

    @property
    def firm(self) -> bool:
        """Whether a lease that is recalled at once is the outcome, since asking again would not help."""
        return "create" in self.terms or bool(self.terms.get("queue"))

    @property
    def leases(self) -> list[Lease]:
        return [self.lease, *self.mates] if self.lease else self.mates

    def note_revoked(self, fence: int, known: bool) -> None:
        """Take the end of a grant of the key. Known says that the session has a lease with that fence."""
        if self.lease:
            self.disturbed |= self.lease.fence == fence
        elif known:
            return
        elif self.accepted:
            self.disturbed = True
        else:
            self.revoked = max(self.revoked, fence)

    def held(self) -> Lease | None:
        """Return the lease, once the controller may act on it."""
        if not self.lease or self.disturbed:
            return None
        if any(lease.lost or lease.recalled and not self.firm for lease in self.leases):
            return None
        self.lease.mates = self.mates
        return self.lease if now() < self.lease._deadline else None

    def over(self) -> bool:
        """Whether no lease will come of the request."""
        if self.disturbed or self.deleted or any(lease.lost for lease in self.leases):
            return True
        place = self.accepted if self.epoch >= self.frozen else self.moved
        return not self.lease and place is not None and place.ended
