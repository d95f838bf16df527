"""The last cut of an answer, against a stand-in for the transport and the clock."""

import unittest
from unittest import mock

import kestrel
from kestrel import client


class LastCutTest(unittest.TestCase):
    def test_the_time_that_building_an_answer_takes_counts(self) -> None:
        ages = {"young": 0, "old": 4700}
        hosts = [{"id": name, "site": name, "age_ms": ages[name], "attrs": {}, "labels": {}} for name in ages]
        summary = {"coverage": [], "missing": [], "incomplete": False, "limit_reached": False}
        summary["absent"] = [{"site": "quiet", "region": "r"}]
        asker, clock, build = mock.Mock(), mock.Mock(), mock.Mock(wraps=client.Host)
        asker.transport.stream.return_value = [{"hosts": hosts, "waited_us": 0, "summary": summary}]
        clock.monotonic.return_value = clock.time.return_value = 0.0

        def slowly(*fields: object) -> object:
            clock.monotonic.return_value += 0.25
            return build(*fields)

        with mock.patch.multiple(client, time=clock, now=clock.monotonic, Host=slowly):
            answer = kestrel.Client.search(asker, "")
        self.assertEqual([host.id for host in answer.hosts], ["young"])
        self.assertGreaterEqual(answer.hosts[0].age_ms, 500)
        self.assertEqual(answer.absent, ["quiet"])


class LateReportTest(unittest.TestCase):
    def test_a_last_report_that_comes_too_late_is_not_refused(self) -> None:
        reporter = mock.Mock()
        reporter.transport.call.return_value = {"accepted": False, "clock": {"microseconds": 0}}
        self.assertRaises(kestrel.Refused, kestrel.Client.report, reporter, "host", {})
        self.assertRaises(kestrel.Unknown, kestrel.Client.report, reporter, "host", {}, last=True)
