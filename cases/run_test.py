#!/usr/bin/env python3
"""Tests the runner's rules on made-up cases. It needs root, as the runner does."""

import contextlib
import io
import shutil
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import run

PREAMBLE = """
from harness import *
with open(sys.argv[1], "a+") as runs:
    runs.write("x")
    turn = runs.tell()
"""
KILL = "spawn(['sleep', '60']).kill()\n"


class Verdicts(unittest.TestCase):
    def play(self, body: str, must_show: bool = False) -> tuple[int, int, bool]:
        """Return a case's verdict, how often it ran, and whether the runner is content."""
        with tempfile.TemporaryDirectory() as folder, contextlib.redirect_stdout(io.StringIO()):
            case, runs = Path(folder, "case"), Path(folder, "runs")
            case.write_text(PREAMBLE + body)
            known = {str(case): run.TRIES_TO_SHOW} if must_show else {}
            results = run.run_to_a_verdict([str(case)], [str(runs)], known, at_once=1)
            return results[str(case)].code, len(runs.read_text()), run.report(results, [*known], known)

    def test_a_set_up_that_failed_is_tried_again(self) -> None:
        self.assertEqual(self.play("need(turn == 2, 'not ready')"), (run.PASSED, 2, True))
        self.assertEqual(self.play("need(False, 'not ready')"), (run.NO_VERDICT, 3, False))

    def test_nothing_is_tried_again_after_a_fault(self) -> None:
        rules = "add table ip f; add chain ip f c; add rule ip f c drop"
        for fault in KILL, f"sh('nft -f -', text='{rules}')\n", f"sh('nft \"{rules}\"')\n":
            with self.subTest(fault):
                self.assertEqual(self.play(fault + "need(turn == 2, 'no heir')"), (run.BROKE_OFF, 1, False))

    def test_a_fault_that_missed_is_tried_again(self) -> None:
        body = KILL + "need(turn == 2, 'the leader changed before the fault')"
        self.assertEqual(self.play(body), (run.PASSED, 2, True))

    def test_a_case_that_raises_or_hangs_is_not_tried_again(self) -> None:
        self.assertEqual(self.play("assert turn == 2, 'before the fault'"), (run.BROKE_OFF, 1, False))
        with mock.patch.object(run, "CASE_SECONDS", 5):
            self.assertEqual(self.play("sleep(60 * (turn == 1))"), (run.BROKE_OFF, 1, False))

    def test_a_failure_is_not_tried_again(self) -> None:
        self.assertEqual(self.play("verdict(turn == 1, '')"), (run.FAILED, 1, False))

    def test_a_known_issue_must_show(self) -> None:
        self.assertEqual(self.play("verdict(turn == 3, '')", must_show=True), (run.FAILED, 3, True))
        self.assertEqual(self.play("verdict(False, '')", must_show=True), (run.PASSED, 5, False))


class Share(unittest.TestCase):
    def add(self, case: str, text: str = "") -> None:
        (run.HERE / case).parent.mkdir(exist_ok=True)
        (run.HERE / case).write_text(text)
        (run.HERE / case).chmod(0o755)

    def commit(self) -> str:
        run.git("add", ".")
        run.git("-c", "user.name=a", "-c", "user.email=a@example.com", "commit", "--no-gpg-sign", "-m", "A")
        return run.git("rev-parse", "HEAD").strip()

    def test_later_commits_only_add_to_it(self) -> None:
        folder = Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, folder)
        self.addCleanup(setattr, run, "HERE", run.HERE)
        run.HERE = folder / "cases"
        run.HERE.mkdir()
        run.git("init", "--quiet", "..")
        for case in [f"area/{number}" for number in range(200)] + ["failover/main", "overload/old"]:
            self.add(case)
        (run.HERE / "known-issues.txt").write_text("area/7\n")
        release = self.commit()
        first = set(run.share_of(release, run.every_case(), ["area/7"]))
        self.assertEqual(len(first), run.SHARE + 2)
        self.assertLessEqual({"area/7", "failover/main"}, first)

        changed = min(set(run.every_case()) - first)
        self.add(changed, "stricter")
        self.add("overload/new")
        (run.HERE / "known-issues.txt").write_text("")
        self.commit()
        self.add("area/uncommitted")
        later = set(run.share_of(release, run.every_case(), []))
        self.assertEqual(later, first | {changed, "overload/new", "area/uncommitted"})


if __name__ == "__main__":
    unittest.main()
