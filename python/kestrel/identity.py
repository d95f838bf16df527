"""An identity's folder, as `kestrel cert issue` writes it, and connections that follow it."""

import math
import os
import re
import ssl
import threading
import time
from base64 import b64decode
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from .clock import now
from .connection import Connection
from .errors import Invalid

_FILES = ("ca.crt", "ca.crl", "tls.crt", "tls.key")
_SEQUENCE = 0x30
# Each look at a file gives up the interpreter's lock, and must then wait behind every computing thread.
_LOOK_SECONDS = 0.5


class _Loaded(NamedTuple):
    # That of the files, or empty while their pair is broken.
    state: list[tuple[int, int, int] | None]
    context: ssl.SSLContext
    pair: tuple[bytes, bytes]


class Identity:
    """A folder with ca.crt, ca.crl, tls.crt and tls.key. They can be replaced while the program runs."""

    def __init__(self, folder: str | os.PathLike[str]) -> None:
        self._folder = Path(folder)
        self._loaded: _Loaded | None = None
        self._revoked: set[int] = set()
        self._looked = -math.inf
        try:
            self.context()
        except OSError as error:
            raise Invalid(f"identity {folder}: {error}") from error

    def context(self) -> ssl.SSLContext:
        """The context for the files as they are now: the same one, until they change."""
        # A lock would stay taken in a forked child. Threads that race here only load the files twice.
        loaded = self._loaded
        state = [_state(self._folder / name) for name in _FILES]
        if loaded is None or loaded.state != state:
            # The revocations come first, so that no other file holds them up. Older folders have none.
            with suppress(FileNotFoundError):
                self._revoked.update(_read_revoked(self._folder / "ca.crl"))
            context = ssl.create_default_context(cafile=self._folder / "ca.crt")
            certificate, key = self._folder / "tls.crt", self._folder / "tls.key"
            try:
                pair = certificate.read_bytes(), _read_key(key)
                context.load_cert_chain(certificate, key)
            except OSError:
                # The old pair serves until the new one is whole, with the authorities as they are now.
                if loaded is None:
                    raise
                if _authorities(loaded.context) == _authorities(context):
                    return loaded.context
                state, pair = [], loaded.pair
                with _piped(pair[0]) as old_certificate, _piped(pair[1]) as old_key:
                    context.load_cert_chain(old_certificate, old_key)
            loaded = self._loaded = _Loaded(state, context, pair)
        return loaded.context

    def look(self) -> None:
        """Load the files if they have changed, unless the last look is less than half a second old."""
        if now() - self._looked >= _LOOK_SECONDS:
            self._looked = now()
            # While a file is half copied, no new connection could take an open one's place.
            with suppress(OSError):
                self.context()

    def look_until(self, done: threading.Event) -> None:
        """Make the looks of connections that have no time for them."""
        while not done.is_set():
            self.look()
            time.sleep(max(self._looked + _LOOK_SECONDS - now(), 0))

    def outdates(self, context: ssl.SSLContext | None) -> bool:
        """Whether the last look found other files than those of a context."""
        return self._loaded is not None and self._loaded.context is not context

    def revokes(self, serial: int) -> bool:
        """Whether the last look found a certificate revoked."""
        return serial in self._revoked


class IdentityConnection(Connection):
    """Sends nothing to a revoked node, and makes no request under files that were replaced a second ago.

    If it is hurried, it looks at the files only to connect, and another thread must run Identity.look_until.
    """

    def __init__(self, address: str, timeout: float, identity: Identity, hurried: bool) -> None:
        # Only connect sets a context that is used.
        super().__init__(address, timeout, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        self._identity, self._hurried = identity, hurried
        self._serial = 0

    def connect(self) -> None:
        self._context = self._identity.context()
        super().connect()
        assert isinstance(self.sock, ssl.SSLSocket)
        self._serial = int(str((self.sock.getpeercert() or {})["serialNumber"]), 16)
        self.check_node()

    def putrequest(
        self, method: str, url: str, skip_host: bool = False, skip_accept_encoding: bool = False
    ) -> None:
        self._look()
        if self._identity.outdates(self._context):
            self.close()
        if self.sock:
            self.check_node()
        super().putrequest(method, url, skip_host, skip_accept_encoding)

    def _look(self) -> None:
        if not self._hurried:
            self._identity.look()

    def check_node(self) -> None:
        self._look()
        if self._identity.revokes(self._serial):
            self.close()
            raise ssl.SSLError(f"the node's certificate {self._serial:x} is revoked")


def _read_key(path: Path) -> bytes:
    if (mode := path.stat().st_mode & 0o777) & 0o027:
        raise PermissionError(
            f"the private key {path} is open to other users (mode {mode:04o}): chmod 600 it"
        )
    return path.read_bytes()


def _authorities(context: ssl.SSLContext) -> set[bytes]:
    return set(context.get_ca_certs(binary_form=True))


@contextmanager
def _piped(content: bytes) -> Iterator[str]:
    """A path that can be read once. The ssl module takes only paths, and no key may be copied to a disk."""
    reader, writer = os.pipe()
    with open(reader, "rb"):
        with open(writer, "wb", buffering=0):
            # What a pipe has no room for is cut off, and then fails to load.
            os.set_blocking(writer, False)
            os.write(writer, content)
        yield f"/dev/fd/{reader}"


def _state(path: Path) -> tuple[int, int, int] | None:
    with suppress(FileNotFoundError):
        status = path.stat()
        return status.st_ino, status.st_size, status.st_mtime_ns
    return None


def _read_revoked(path: Path) -> set[int]:
    """The serial numbers in a file of revocation lists (RFC 5280, section 5.1).

    The ssl module cannot apply these: it wants a list from each node's own authority, and while that is being
    replaced only the new one can sign.
    """
    blocks = re.findall(rb"-----BEGIN X509 CRL-----(.*?)-----END X509 CRL-----", path.read_bytes(), re.DOTALL)
    if not blocks:
        raise ssl.SSLError(f"{path} holds no revocation list")
    serials: set[int] = set()
    try:
        for block in blocks:
            signed = _sequences(_sequences(b64decode(block))[0])[0]
            # The algorithm and the issuer come before the entries, of which there may be none.
            _algorithm, _issuer, *entries = _sequences(signed)
            serials.update(
                int.from_bytes(_elements(entry)[0][1], "big") for entry in _sequences(b"".join(entries))
            )
    except (ValueError, IndexError) as error:
        raise ssl.SSLError(f"{path} is malformed") from error
    return serials


def _sequences(der: bytes) -> list[bytes]:
    return [content for tag, content in _elements(der) if tag == _SEQUENCE]


def _elements(der: bytes) -> list[tuple[int, bytes]]:
    elements, at = [], 0
    while at < len(der):
        tag, length, at = der[at], der[at + 1], at + 2
        if length & 0x80:
            digits = length & 0x7F
            length, at = int.from_bytes(der[at : at + digits], "big"), at + digits
        if at + length > len(der):
            raise ValueError("an element is cut short")
        elements.append((tag, der[at : at + length]))
        at += length
    return elements
