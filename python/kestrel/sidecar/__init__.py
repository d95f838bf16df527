"""Controllers that inherit, fail over and hand off, through `kestrel sidecar` on this machine."""

from .client import Client, Location
from .lease import Event, EventKind, Lease, Mutation
from .router import Route, Router
from .session import Session

__all__ = ["Client", "Event", "EventKind", "Lease", "Location", "Mutation", "Route", "Router", "Session"]
