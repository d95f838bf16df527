#!/usr/bin/env python3
"""Has mypy check that the imports, names, attributes and arguments that the cases use exist."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
# The cases have no annotations, so most of what mypy says of them is no mistake.
MISTAKE = re.compile(
    r"\[(syntax|name-defined|import-not-found|call-arg|used-before-def)\]$"
    r'|(Module "\w+"|"(type\[)?(Fleet|Lab|Cluster)\]?") has no attribute'
    r'|Argument \d to "(until|start|kill|terminate|power_off|wipe|signal)"'
)
OTHER_LIBRARY = re.compile(r'(?:\.\.|cases)\W+(\w+)\W+lib"')


def libraries_of(case: Path) -> str:
    """List the folders that a case imports from. It, or its area's library, may take that of another area."""
    own = case.parent / "lib"
    lines = (
        line
        for file in [case, *own.glob("*.py")]
        for line in file.read_text().splitlines()
        if "sys.path" in line
    )
    named = [HERE / area / "lib" for line in lines for area in OTHER_LIBRARY.findall(line)]
    return ":".join(map(str, dict.fromkeys([*named, own, HERE / "lib", HERE.parent / "python"])))


def mistakes(libraries: str, cases: list[Path]) -> list[str]:
    with tempfile.TemporaryDirectory() as cache:
        done = subprocess.run(
            ["mypy", "--check-untyped-defs", "--scripts-are-modules", "--cache-dir", cache, *cases],
            env=os.environ | {"MYPYPATH": libraries},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
    lines = done.stdout.splitlines()
    return lines if done.returncode not in (0, 1) else list(filter(MISTAKE.search, lines))


def main() -> int:
    if not shutil.which("mypy"):
        sys.exit("mypy is not installed")
    users: dict[str, list[Path]] = {}
    for case in sorted(HERE.glob("*/*")):
        if case.is_file() and os.access(case, os.X_OK):
            users.setdefault(libraries_of(case), []).append(case)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        found = sorted({line for lines in pool.map(mistakes, users, users.values()) for line in lines})
    print(*found, f"{sum(map(len, users.values()))} cases, {len(found)} mistakes", sep="\n")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
