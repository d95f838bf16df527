"""Finds records' owners in the sidecar's memory."""

from collections import deque
from dataclasses import dataclass
from os import getpid
from typing import Any

from ..errors import Error, Refused
from .client import Client
from .wire import Connection


@dataclass(frozen=True)
class Route:
    """Where to send a record's requests. It is a hint: the owner must check its lease.

    behind says that the router may lack changes of owner that are over 3 s old.
    """

    owner: str
    address: str
    fence: int
    behind: bool


class Router:
    """The owners of all the records under a prefix, which the sidecar keeps until the last router is closed.

    It answers at once, by reads until it has loaded them. It is safe to use from several threads.
    """

    def __init__(self, client: Client, prefix: str) -> None:
        self._socket, self._prefix, self._process = client.socket, prefix, getpid()
        self._idle: deque[Connection] = deque()
        self._closed = False
        try:
            self._call("router")
        except Error:
            self.close()
            raise

    @property
    def behind(self) -> bool:
        """Whether a change of owner that is over 3 s old may be missing."""
        return bool(self._call("router")["behind"])

    def wait(self) -> None:
        """Wait until the router is not behind, or raise Refused after the sidecar's timeout."""
        self._call("router", wait=True)

    def owner(self, key: str) -> Route:
        """Name a record's owner, and wait for one that is to inherit it. Raise NotFound if it has none."""
        return Route(**self._route(key, 0))

    def reroute(self, key: str, fence: int) -> Route:
        """Like owner, after the route with this fence has failed. A dead owner is named until it expires."""
        return Route(**self._route(key, fence))

    def close(self) -> None:
        self._closed = True
        self._drop_idle()

    def __enter__(self) -> "Router":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _route(self, key: str, fence: int) -> dict[str, Any]:
        found = self._call("route", key=key, fence=fence)
        return {name: found[name] for name in ("owner", "address", "fence", "behind")}

    def _drop_idle(self) -> None:
        while connection := self._take_idle():
            connection.close()

    def _take_idle(self) -> Connection | None:
        try:
            return self._idle.pop()
        except IndexError:
            return None

    def _call(self, call: str, **fields: object) -> Any:  # noqa: ANN401
        if self._closed:
            raise Refused("the router is closed")
        if self._process != getpid():
            # A forked child must not read its parent's answers.
            self._process = getpid()
            self._drop_idle()
        if connection := self._take_idle():
            connection.wait_anew()
        else:
            connection = Connection(self._socket)
        answered = False
        try:
            answer = connection.ask({"call": call, "prefix": self._prefix, **fields}, Refused)
            answered = True
            return answer["result"]
        except Error as error:
            answered = not isinstance(error.__cause__, OSError)
            if not answered:
                # The sidecar has gone or hangs, so the other connections are no better.
                self._drop_idle()
            raise
        finally:
            if answered and not self._closed:
                self._idle.append(connection)
            else:
                connection.close()
