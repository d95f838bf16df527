"""Tests against a cluster with TLS: KESTREL_HTTP is a node, and KESTREL_REVOKING a list that revokes it.

KESTREL_OTHER_AUTHORITY is the certificate of an authority that has issued nothing.
"""

import os
import shutil
import tempfile
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import kestrel


@unittest.skipUnless("KESTREL_REVOKING" in os.environ, "needs a cluster with TLS")
class IdentityTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, self.folder)
        shutil.copytree(os.environ["KESTREL_IDENTITY"], self.folder, dirs_exist_ok=True)
        self.client = kestrel.Client(os.environ["KESTREL_HTTP"], kestrel.Identity(self.folder))
        self.key = os.environ["KESTREL_HOME"] + "/python"

    def test_a_revoked_node_is_left(self) -> None:
        with kestrel.Session(self.client, "python", ttl=10) as session:
            session.acquire(self.key).put(b"before")
        changes = self.client.watch(self.key, after=0)
        next(changes)
        shutil.copy(os.environ["KESTREL_REVOKING"], self.folder / "ca.crl")
        self.assertRaisesRegex(kestrel.Error, "revoked", list, changes)
        self.assertRaisesRegex(kestrel.Error, "revoked", self.client.get, self.key)
        self.assertRaisesRegex(kestrel.Refused, "revoked", self.client.get, self.key)

    def test_no_caller_waits_for_a_thread_that_stands_still(self) -> None:
        """In a forked child, the parent's other threads stand still for good."""
        identity, inside, go_on = kestrel.Identity(self.folder), threading.Event(), threading.Event()
        state = kestrel.identity._state

        def stand_still_once(path: Path) -> tuple[int, int, int] | None:
            if not inside.is_set():
                inside.set()
                go_on.wait()
            return state(path)

        with mock.patch("kestrel.identity._state", stand_still_once), ThreadPoolExecutor(2) as threads:
            try:
                threads.submit(identity.context)
                inside.wait()
                self.assertIsNotNone(threads.submit(identity.context).result(timeout=20))
            finally:
                go_on.set()

    def test_the_old_pair_serves_until_the_new_one_is_whole(self) -> None:
        (self.folder / "tls.key").write_text("")
        self.assertRaises(kestrel.Invalid, kestrel.Identity, self.folder)
        self.assertRaises(kestrel.NotFound, self.client.get, self.key + "/none")

    def test_the_old_pair_keeps_no_authority_trusted(self) -> None:
        (self.folder / "tls.key").write_text("")
        shutil.copy(self.folder / "tls.crt", self.folder / "ca.crt")
        self.assertRaises(kestrel.Refused, self.client.get, self.key + "/none")

    def test_the_old_pair_serves_while_authorities_come_and_go(self) -> None:
        authorities = self.folder / "ca.crt"
        own, other = authorities.read_text(), Path(os.environ["KESTREL_OTHER_AUTHORITY"]).read_text()
        authorities.write_text(other)
        client = kestrel.Client(os.environ["KESTREL_HTTP"], kestrel.Identity(self.folder))
        (self.folder / "tls.key").write_text("")
        for trusted in other + own, own:
            authorities.write_text(trusted)
            self.assertRaises(kestrel.NotFound, client.get, self.key + "/none")

    def test_a_list_may_be_missing_but_not_damaged(self) -> None:
        lines = (self.folder / "ca.crl").read_text().splitlines()
        (self.folder / "ca.crl").write_text("\n".join(lines[:2] + lines[-1:]))
        self.assertRaises(kestrel.Invalid, kestrel.Identity, self.folder)
        self.assertRaises(kestrel.Refused, self.client.get, self.key + "/none")
        (self.folder / "ca.crl").unlink()
        self.assertRaises(kestrel.NotFound, self.client.get, self.key + "/none")
