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


def library_of(case: Path) -> Path:
    """A few cases take the library of another area."""
    named = re.search(r'sys\.path\.insert.*\.\.\W+(\w+)\W+lib"', case.read_text())
    return HERE / (named[1] if named else case.parent.name) / "lib"


def mistakes(library: Path, cases: list[Path]) -> list[str]:
    with tempfile.TemporaryDirectory() as cache:
        done = subprocess.run(
            ["mypy", "--check-untyped-defs", "--scripts-are-modules", "--cache-dir", cache, *cases],
            env=os.environ | {"MYPYPATH": f"{library}:{HERE}/lib:{HERE.parent}/python"},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
    lines = done.stdout.splitlines()
    return lines if done.returncode not in (0, 1) else list(filter(MISTAKE.search, lines))


def main() -> int:
    if not shutil.which("mypy"):
        sys.exit("mypy is not installed")
    users: dict[Path, list[Path]] = {}
    for case in sorted(HERE.glob("*/*")):
        if case.is_file() and os.access(case, os.X_OK):
            users.setdefault(library_of(case), []).append(case)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        found = sorted({line for lines in pool.map(mistakes, users, users.values()) for line in lines})
    print(*found, f"{sum(map(len, users.values()))} cases, {len(found)} mistakes", sep="\n")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
