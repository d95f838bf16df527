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
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
CORES_PER_LANE = 4
CASE_SECONDS = 420
PASSED, FAILED, NO_VERDICT, CRASHED, BROKE_OFF = range(5)
VERDICTS = ("passes", "fails", "no verdict", "crashes", "breaks off")
# Go prints this as a program panics, or meets a fatal error of the runtime.
CRASH = re.compile(rb"^(?:panic|fatal error): .*(?:\n.*){0,20}", re.MULTILINE)
# A set-up that failed says nothing about the product. It is tried again, with its cores to itself.
CASES_PER_LANE = (2, 1, 1)
# A known issue that is not listed as rare must show in so many runs.
TRIES_TO_SHOW = 5
# CI runs all of this area, and so many of the other cases of the last release.
MAIN_AREA, SHARE = "failover", 40
LAST_RELEASE = "1cd84bd9"
# These fill their cores on purpose, so they run alone, and only if they are named or CI must run them.
ALONE = ("overload", "density")
ISOLATED = 'ip link set lo up; mount -t tmpfs shm /dev/shm; "$@"'


@dataclass
class Result:
    code: int
    output: str
    seconds: float = 0

    @property
    def figure(self) -> str:
        return self.output.strip().rpartition("\n")[2]

    def headline(self, case: str) -> str:
        return f"{VERDICTS[self.code]:10} {self.seconds:3.0f} s  {case}: {self.figure[:200]}"


def entries(text: str) -> list[str]:
    lines = (line.strip() for line in text.splitlines())
    return [line for line in lines if line and not line.startswith("#")]


def listed(file: str) -> list[str]:
    return entries((HERE / file).read_text("utf-8-sig"))


def area_of(case: str) -> str:
    return case.partition("/")[0]


def every_case() -> list[str]:
    files = (path for path in HERE.glob("*/*") if path.is_file() and os.access(path, os.X_OK))
    return sorted(str(path.relative_to(HERE)) for path in files if path.parent.name != "lib")


def git(*arguments: str) -> str:
    return subprocess.run(["git", *arguments], cwd=HERE, check=True, stdout=subprocess.PIPE, text=True).stdout


def draw(release: str) -> list[str]:
    """Choose a release's share of its own cases. No later commit changes it, so none can drop a failure."""
    rows = (row.split(maxsplit=3) for row in git("ls-tree", "-r", release).splitlines())
    cases = sorted(name for mode, _, _, name in rows if mode == "100755" and name.count("/") == 1)
    known = entries(git("show", f"{release}:./known-issues.txt"))
    others = [case for case in cases if case not in known and area_of(case) not in (MAIN_AREA, *ALONE, "lib")]
    chance = random.Random(git("rev-parse", release).encode())
    return sorted(chance.sample(others, min(SHARE, len(others)))) + known


def share_of(release: str, cases: list[str], known: list[str]) -> list[str]:
    """Choose the cases that check each commit after a release."""
    changed = git("diff", "--name-only", "--relative", release).splitlines()
    changed += git("ls-files", "--others").splitlines()
    main_area = [case for case in cases if area_of(case) == MAIN_AREA]
    # The main area has no very long case, so it comes last.
    return [case for case in dict.fromkeys(draw(release) + known + changed + main_area) if case in cases]


def play(argv: list[str]) -> None:
    """Be the case. Python ends a script that raises with the code of a verdict, which this is not."""
    sys.argv = argv
    sys.path.insert(0, str(HERE / "lib"))
    try:
        runpy.run_path(argv[0], run_name="__main__")
    except Exception as error:
        sys.excepthook(type(error), error, error.__traceback__)
        sys.exit(BROKE_OFF)


def crash_in(folder: str) -> str:
    """Return the first crash in the logs below a folder, with its reason last, or nothing."""
    # A replica's own files are named by number.
    for log in Path(folder).glob("**/[!0-9]*.log"):
        if log.is_file() and (found := CRASH.search(log.read_bytes())):
            trace = found[0].decode(errors="replace")
            return f"{trace}\n{log.name}: {trace.splitlines()[0]}\n"
    return ""


def fault_missed(case: str, figure: str) -> bool:
    """Tell whether a case that ended after a fault says that the fault it is about never came."""
    why = figure.removeprefix("after a fault: ")
    return why != figure and any(
        re.search(reason, f"{case}: {why}") for reason in listed("missed-faults.txt")
    )


def isolate(argv: list[str], under: list[str], capture: bool) -> Result:
    """Play a case in namespaces and a scratch folder of its own, so that nothing of it outlives it."""
    command = [*under, "unshare", "-nmpf", "--mount-proc", "--kill-child", "sh", "-c", ISOLATED, "-"]
    command += [sys.executable, "-u", str(HERE / "run.py"), "--play", *argv]
    with tempfile.TemporaryDirectory(prefix="case", ignore_cleanup_errors=True) as scratch:
        os.chmod(scratch, 0o1777)
        own = {"CASE_IS_ISOLATED": "1", "PYTHONDONTWRITEBYTECODE": "1", "TMPDIR": scratch}
        case = "/".join(Path(argv[0]).parts[-2:])
        presence = {"KESTREL_PRESENCE": "off"} if case in listed("silent-deaths.txt") else {}
        ours = Path(argv[0]).resolve().is_relative_to(HERE)
        spread = {"VOTER_SPREAD": "2-2-1"} if ours and case not in listed("default-voters.txt") else {}
        done = subprocess.run(
            command,
            env=presence | spread | os.environ | own,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE if capture else None,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
        )
        crash = crash_in(scratch)
        if crash:
            return Result(CRASHED, (done.stdout or "") + crash)
        code = done.returncode if done.returncode in (PASSED, FAILED, NO_VERDICT) else BROKE_OFF
        result = Result(code, done.stdout or "")
        if done.returncode == BROKE_OFF and fault_missed(case, result.figure):
            result.code = NO_VERDICT
        return result


def run_all(
    cases: list[str], arguments: list[str], must_show: dict[str, int], per_lane: int, at_once: int | None
) -> dict[str, Result]:
    cores = sorted(os.sched_getaffinity(0))
    lanes: queue.Queue[str] = queue.Queue()
    for first in ([*range(0, max(1, len(cores) - CORES_PER_LANE + 1), CORES_PER_LANE)] * per_lane)[:at_once]:
        lanes.put(",".join(map(str, cores[first : first + CORES_PER_LANE])))

    def once(case: str) -> Result:
        lane = lanes.get()
        began = time.monotonic()
        limits = ["timeout", "-s", "KILL", str(CASE_SECONDS), "taskset", "-c", lane]
        result = isolate([str(HERE / case), *arguments], limits, capture=True)
        lanes.put(lane)
        result.seconds = time.monotonic() - began
        print(result.headline(case), flush=True)
        return result

    def run(case: str) -> Result:
        return until_it_shows(lambda: once(case), must_show.get(case, 1))

    with ThreadPoolExecutor(lanes.qsize()) as pool:
        return dict(zip(cases, pool.map(run, cases), strict=True))


def until_it_shows(once: Callable[[], Result], tries: int) -> Result:
    """Repeat a known issue's case while it passes."""
    for _ in range(tries):
        if (result := once()).code != PASSED:
            break
    return result


def run_to_a_verdict(
    cases: list[str], arguments: list[str], must_show: dict[str, int], at_once: int | None
) -> dict[str, Result]:
    results: dict[str, Result] = {}
    for per_lane in CASES_PER_LANE:
        results |= run_all(cases, arguments, must_show, per_lane, at_once)
        cases = [case for case in cases if results[case].code == NO_VERDICT]
    return results


def report(results: dict[str, Result], expected_to_fail: list[str], must_show: dict[str, int]) -> bool:
    """Return whether all is as expected."""
    passed = [case for case, result in results.items() if result.code == PASSED and case not in must_show]
    known = [case for case, result in results.items() if result.code == FAILED and case in expected_to_fail]
    wrong = [case for case in results if case not in passed + known]
    for case in wrong:
        print(f"--- {case}\n{results[case].output[-4000:]}\n{results[case].headline(case)}")
        if results[case].code == PASSED:
            print(
                f"FAILED to show in {must_show[case]} runs: {case}. If it is fixed, unlist the known issue."
            )
    if lucky := [case for case in passed if case in expected_to_fail]:
        print("Rare issues that did not show this time:", *lucky)
    # Often only the end of the output is kept. It has the last words of each of several cases.
    if len(wrong) > 1:
        for case in wrong:
            print(*results[case].output.strip().splitlines()[-4:-1], sep="\n")
            print(results[case].headline(case))
    print(f"cases: {len(passed)} pass, {len(known)} fail as expected, {len(wrong)} do neither", *wrong)
    return not wrong


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="cases, as AREA/NAME, or areas; by default all")
    parser.add_argument("--known-issues", action="store_true", help="only those that are expected to fail")
    parser.add_argument(
        "--tries", type=int, metavar="COUNT", help="even rare issues must show in so many runs"
    )
    parser.add_argument("--share", action="store_true", help="only those that CI runs")
    parser.add_argument("--list", action="store_true", help="print the cases, and run none")
    parser.add_argument("--at-once", type=int, metavar="COUNT", help="by default one for every two cores")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that all pass")
    args = parser.parse_args()
    if any(count is not None and count < 1 for count in (args.at_once, args.tries)):
        parser.error("--at-once and --tries must be 1 or more")
    os.chdir(HERE.parent)
    cases, known = every_case(), listed("known-issues.txt")
    lists = ("silent-deaths.txt", "rare-issues.txt", "default-voters.txt")
    for name in args.names + known + [name for file in lists for name in listed(file)]:
        if not any(name in (case, area_of(case)) for case in cases):
            parser.error(f"{name} is no case or area")
    if args.names:
        cases = [case for case in cases if case in args.names or area_of(case) in args.names]
    elif not args.share and not args.known_issues:
        cases = [case for case in cases if area_of(case) not in ALONE]
    if args.known_issues:
        cases = [case for case in cases if case in known]
    if args.share:
        cases = share_of(LAST_RELEASE, cases, known)
    if args.list:
        print(*cases, sep="\n")
        return 0

    expected_to_fail = [] if args.control else known
    excused = [] if args.tries else listed("rare-issues.txt")
    must_show = {case: args.tries or TRIES_TO_SHOW for case in expected_to_fail if case not in excused}
    alone = [case for case in cases if area_of(case) in ALONE]
    together = [case for case in cases if case not in alone]
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        os.environ["CASE_PROGRAMS"] = folder
        subprocess.run(["go", "build", "-o", f"{folder}/kestrel", "./cmd/kestrel"], check=True)
        arguments = [f"{folder}/kestrel"] + ["control"] * args.control
        results = run_to_a_verdict(together, arguments, must_show, args.at_once)
        results |= run_to_a_verdict(alone, arguments, must_show, at_once=1)
    return 0 if report(results, expected_to_fail, must_show) else 1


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
