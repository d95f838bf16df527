#!/usr/bin/env python3
"""Runs cases side by side, each in namespaces of its own. It needs root; see README.md."""

import argparse
import os
import queue
import random
import re
import runpy
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
CORES_PER_LANE = 4
CASE_SECONDS = 420
PASSED, FAILED, NO_VERDICT, CRASHED = 0, 1, 2, 3
# Go prints this as a program panics, or meets a fatal error of the runtime.
CRASH = re.compile(rb"^(?:panic|fatal error): .*(?:\n.*){0,20}", re.MULTILINE)
# A set-up that failed says nothing about the product. It is tried again, with its cores to itself.
CASES_PER_LANE = (2, 1, 1)
# Each commit is checked by all of this area, the known issues, and so many of the other cases.
MAIN_AREA, SHARE = "failover", 40
# These fill their cores on purpose, so they run only when they are named, and alone.
ALONE = ("overload", "density")
ISOLATED = 'ip link set lo up; mount -t tmpfs shm /dev/shm; "$@"'


@dataclass
class Result:
    code: int
    output: str


def listed(file: str) -> list[str]:
    lines = (line.strip() for line in (HERE / file).read_text("utf-8-sig").splitlines())
    return [line for line in lines if line and not line.startswith("#")]


def every_case() -> list[str]:
    files = (path for path in HERE.glob("*/*") if path.is_file() and os.access(path, os.X_OK))
    return sorted(str(path.relative_to(HERE)) for path in files if path.parent.name != "lib")


def share_of(commit: str, cases: list[str], known: list[str]) -> list[str]:
    """Choose the cases that check a commit. The same commit always gets the same."""
    name = subprocess.run(["git", "rev-parse", commit], cwd=HERE, check=True, stdout=subprocess.PIPE).stdout
    always = [case for case in cases if case in known or case.partition("/")[0] == MAIN_AREA]
    others = [case for case in cases if case not in always]
    # The longest cases are among the others, so those start first.
    return sorted(random.Random(name).sample(others, min(SHARE, len(others)))) + always


def play(argv: list[str]) -> None:
    """Be the case. Python ends a script that raises with the code of a verdict, which this is not."""
    sys.argv = argv
    sys.path.insert(0, str(HERE / "lib"))
    try:
        runpy.run_path(argv[0], run_name="__main__")
    except Exception as error:
        sys.excepthook(type(error), error, error.__traceback__)
        sys.exit(NO_VERDICT)


def crash_in(folder: str) -> str:
    """Return the first crash in the logs below a folder, with its reason last, or nothing."""
    # A replica's own files are named by number.
    for log in Path(folder).glob("**/[!0-9]*.log"):
        if log.is_file() and (found := CRASH.search(log.read_bytes())):
            trace = found[0].decode(errors="replace")
            return f"{trace}\n{log.name}: {trace.splitlines()[0]}\n"
    return ""


def isolate(argv: list[str], under: list[str], capture: bool) -> Result:
    """Play a case in namespaces and a scratch folder of its own, so that nothing of it outlives it."""
    command = [*under, "unshare", "-nmpf", "--mount-proc", "--kill-child", "sh", "-c", ISOLATED, "-"]
    command += [sys.executable, "-u", str(HERE / "run.py"), "--play", *argv]
    with tempfile.TemporaryDirectory(prefix="case", ignore_cleanup_errors=True) as scratch:
        os.chmod(scratch, 0o1777)
        own = {"CASE_IS_ISOLATED": "1", "PYTHONDONTWRITEBYTECODE": "1", "TMPDIR": scratch}
        case = "/".join(Path(argv[0]).parts[-2:])
        presence = {"KESTREL_PRESENCE": "off"} if case in listed("silent-deaths.txt") else {}
        done = subprocess.run(
            command,
            env=presence | os.environ | own,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE if capture else None,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
        )
        crash = crash_in(scratch)
        code = done.returncode if done.returncode in (PASSED, FAILED) else NO_VERDICT
        return Result(CRASHED if crash else code, (done.stdout or "") + crash)


def run_all(cases: list[str], arguments: list[str], per_lane: int, at_once: int | None) -> dict[str, Result]:
    cores = sorted(os.sched_getaffinity(0))
    lanes: queue.Queue[str] = queue.Queue()
    for first in ([*range(0, max(1, len(cores) - CORES_PER_LANE + 1), CORES_PER_LANE)] * per_lane)[:at_once]:
        lanes.put(",".join(map(str, cores[first : first + CORES_PER_LANE])))

    def run(case: str) -> Result:
        lane = lanes.get()
        began = time.monotonic()
        limits = ["timeout", "-s", "KILL", str(CASE_SECONDS), "taskset", "-c", lane]
        result = isolate([str(HERE / case), *arguments], limits, capture=True)
        lanes.put(lane)
        figure = result.output.strip().rpartition("\n")[2]
        verdict = ("passes", "fails", "no verdict", "crashes")[result.code]
        print(f"{verdict:10} {time.monotonic() - began:3.0f} s  {case}: {figure[:200]}", flush=True)
        return result

    with ThreadPoolExecutor(lanes.qsize()) as pool:
        return dict(zip(cases, pool.map(run, cases), strict=True))


def report(results: dict[str, Result], expected_to_fail: list[str]) -> bool:
    """Return whether all is as expected. A known issue may pass, since some are races."""
    passed = [case for case, result in results.items() if result.code == PASSED]
    known = [case for case, result in results.items() if result.code == FAILED and case in expected_to_fail]
    wrong = [case for case in results if case not in passed + known]
    for case in wrong:
        print(f"--- {case}\n{results[case].output[-4000:]}")
    if lucky := [case for case in passed if case in expected_to_fail]:
        print("Known issues that did not show this time:", *lucky)
    print(f"cases: {len(passed)} pass, {len(known)} fail as expected, {len(wrong)} do neither", *wrong)
    return not wrong


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="cases, as AREA/NAME, or areas; by default all")
    parser.add_argument("--known-issues", action="store_true", help="only those that are expected to fail")
    parser.add_argument("--share-of", metavar="COMMIT", help="only those that CI runs for this commit")
    parser.add_argument("--at-once", type=int, metavar="COUNT", help="by default one for every two cores")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that all pass")
    args = parser.parse_args()
    if args.at_once is not None and args.at_once < 1:
        parser.error("--at-once must be 1 or more")
    os.chdir(HERE.parent)
    cases, known = every_case(), listed("known-issues.txt")
    for name in args.names + known + listed("silent-deaths.txt"):
        if not any(name in (case, case.partition("/")[0]) for case in cases):
            parser.error(f"{name} is no case or area")
    if args.names:
        cases = [case for case in cases if case in args.names or case.partition("/")[0] in args.names]
    if any(case.partition("/")[0] not in ALONE for case in cases):
        cases = [case for case in cases if case.partition("/")[0] not in ALONE]
    if args.known_issues:
        cases = [case for case in cases if case in known]
    if args.share_of:
        cases = share_of(args.share_of, cases, known)

    results: dict[str, Result] = {}
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        binary = f"{folder}/kestrel"
        subprocess.run(["go", "build", "-o", binary, "./cmd/kestrel"], check=True)
        for per_lane in CASES_PER_LANE:
            results |= run_all(cases, [binary] + ["control"] * args.control, per_lane, args.at_once)
            cases = [case for case in cases if results[case].code == NO_VERDICT]
    return 0 if report(results, [] if args.control else known) else 1


if __name__ == "__main__":
    if sys.argv[1:2] == ["--play"]:
        play(sys.argv[2:])
    elif sys.argv[1:2] == ["--isolate"]:
        if len(sys.argv) < 4:
            print(f"usage: {sys.argv[2]} KESTREL [control]", file=sys.stderr)
            sys.exit(NO_VERDICT)
        paths = map(os.path.abspath, sys.argv[2:4])
        alone = isolate([*paths, *sys.argv[4:]], [], capture=False)
        print(alone.output, end="")
        sys.exit(alone.code)
    else:
        sys.exit(main())
