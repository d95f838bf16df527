"""Calls to one node's HTTP port."""

import http.client
import json
import ssl
from collections.abc import Iterator
from contextlib import closing
from typing import Any
from urllib.parse import urlsplit

from .errors import Invalid, Refused, Unknown, from_status

Message = dict[str, Any]


class Transport:
    """Opens a connection for each call, so that a stale one never makes an outcome unknown."""

    def __init__(self, url: str, tls: ssl.SSLContext | None, timeout: float) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.netloc:
            raise Invalid(f"{url!r} is not an http or https address")
        if tls and parts.scheme == "http":
            raise Invalid("a TLS context needs an https address")
        self._secure, self._address, self._tls = parts.scheme == "https", parts.netloc, tls
        self.timeout = timeout

    def connect(self, timeout: float | None = None) -> http.client.HTTPConnection:
        timeout = timeout or self.timeout
        connection = (
            http.client.HTTPSConnection(self._address, timeout=timeout, context=self._tls)
            if self._secure
            else http.client.HTTPConnection(self._address, timeout=timeout)
        )
        try:
            connection.connect()
        except OSError as error:
            raise Refused(f"cannot reach the node at {self._address}: {error}") from error
        return connection

    def call(self, method: str, request: Message) -> Message:
        with closing(self.connect()) as connection:
            return call_on(connection, method, request)

    def stream(self, method: str, request: Message, *, endless: bool = False) -> Iterator[Message]:
        with closing(self.connect()) as connection:
            if endless:
                connection.sock.settimeout(None)
            yield from stream_on(connection, method, request)


def call_on(connection: http.client.HTTPConnection, method: str, request: Message) -> Message:
    responses = list(_lines(connection, method, request))
    if not responses:
        raise Unknown(f"{method}: the answer is empty")
    return responses[0]


def stream_on(connection: http.client.HTTPConnection, method: str, request: Message) -> Iterator[Message]:
    for line in _lines(connection, method, request):
        if "error" in line:
            raise from_status(line["error"])
        yield line["result"]


def _lines(connection: http.client.HTTPConnection, method: str, request: Message) -> Iterator[Message]:
    try:
        connection.request("POST", f"/v1/{method}", json.dumps(request), {"Content-Type": "application/json"})
        with connection.getresponse() as response:
            if response.status != http.HTTPStatus.OK:
                if response.headers.get_content_type() != "application/json":
                    raise Unknown(f"{method}: HTTP {response.status} {response.read(200)!r}")
                status = json.load(response)
                raise from_status(status.get("error", status))
            for line in response:
                yield json.loads(line)
    except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
        raise Unknown(f"{method}: {error!r}") from error
