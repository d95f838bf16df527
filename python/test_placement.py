"""Placement's queries and reservations, against a running cluster."""

import contextlib
import os
from unittest import mock

import kestrel
from test_cluster import ClusterCase


class PlacementTest(ClusterCase):
    def test_a_reservation_counts_until_its_lease_ends(self) -> None:
        home, name = os.environ["KESTREL_HOME"], f"shared/{os.getpid()}"
        where, labels = f'id = "{name}"', {"reserve_in": home}
        self.addCleanup(self.client.report, name, {}, last=True)

        def has_left(cores: int) -> bool:
            self.client.report(name, {"cores_capacity": 5}, labels=labels)
            with contextlib.suppress(kestrel.Invalid):
                answer = self.client.search(where, group_by="reserve_in", sums=["cores_left"])
                return answer.totals == [kestrel.Total(home, 1, {"cores_left": cores})]
            return False

        self.eventually(lambda: has_left(5))
        answer = self.client.search(where, 1, order_by="cores_left", among_best=3, max_per=("site", 1))
        self.assertGreater(answer.census.expected, 0)
        host, session = answer.hosts[0], self.session("placer")
        lease = kestrel.reserve(self.client, session, host, {"cores": 3})
        self.assertRaises(kestrel.Held, kestrel.reserve, self.client, session, host, {"cores": 3})
        self.assertRaises(kestrel.Invalid, kestrel.reserve, self.client, session, host, {"gpus": 1})
        self.eventually(lambda: has_left(2))
        lease.release()
        lease = kestrel.reserve(self.client, session, host, {"cores": 5})
        prefix = lease.key.rpartition("/")[0] + "/"
        self.assertEqual([record.key for record in self.client.records(prefix)], [lease.key])

    def test_a_pools_reservation_outlasts_its_session(self) -> None:
        labels = {"reserve_in": os.environ["KESTREL_HOME"]}
        host = kestrel.Host(f"pooled{os.getpid()}", "", 0, {"cores_capacity": 2}, labels)
        with kestrel.Session(self.client, "placer", pool="placers") as session:
            lease = kestrel.reserve(self.client, session, host, {"cores": 2})
            self.assertRaises(kestrel.Held, kestrel.reserve, self.client, session, host, {"cores": 1})
        self.assertEqual(self.client.get(lease.key).pool, "placers")
        rival = self.session("rival")
        self.assertRaises(kestrel.Held, kestrel.reserve, self.client, rival, host, {"cores": 1})

    def test_an_owner_has_an_address(self) -> None:
        key = f"{os.environ['KESTREL_HOME']}/addressed{os.getpid()}"
        with kestrel.Session(self.client, "member", address="10.0.0.1:80") as session:
            session.create(key, b"value")
            self.assertEqual(self.client.get(key).owner_address, "10.0.0.1:80")
            batches = self.client.feed(key, owners_only=True)
            (change,) = next(batch for batch in batches if batch.changes).changes
            self.assertEqual((change.record.owner_address, change.record.value), ("10.0.0.1:80", b""))

    def test_a_pool_is_listed(self) -> None:
        pool = f"listed{os.getpid()}"
        with kestrel.Session(self.client, "member", pool=pool) as session:
            session.acquire(f"{os.environ['KESTREL_HOME']}/{pool}")
            self.assertEqual([(peer.name, peer.held) for peer in self.client.peers(pool)], [("member", 1)])

    def test_every_name_and_host_counts(self) -> None:
        session, labels = self.session("placer"), {"reserve_in": os.environ["KESTREL_HOME"]}
        for number, name in enumerate(["nvidia.com/gpu", "a//b/", "_-."]):
            for odd in "a/b", "%2F", "x,cores=1":
                host = kestrel.Host(f"{odd}{os.getpid()}-{number}", "", 0, {name + "_capacity": 2}, labels)
                kestrel.reserve(self.client, session, host, {name: 2})
                self.assertRaises(kestrel.Held, kestrel.reserve, self.client, session, host, {name: 1})

    def test_a_reservation_that_ends_while_it_is_checked_is_refused(self) -> None:
        session, labels = self.session("placer"), {"reserve_in": os.environ["KESTREL_HOME"]}
        host = kestrel.Host(f"ended{os.getpid()}", "", 0, {"cores_capacity": 2}, labels)
        others = kestrel.reservations._others

        def after_the_end(client: kestrel.Client, prefix: str, key: str) -> object:
            session.close()
            return others(client, prefix, key)

        with mock.patch("kestrel.reservations._others", after_the_end):
            self.assertRaises(kestrel.Refused, kestrel.reserve, self.client, session, host, {"cores": 2})
