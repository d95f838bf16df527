"""What every case needs: its arguments, a scratch folder, verdicts, waiting, processes and builds.

A case that was started by hand, as `cases/AREA/NAME KESTREL [control]`, starts again here as run.py would
start it. So its processes, mounts and firewall always end with it, and its folder is removed.
"""

import atexit
import fcntl
import functools
import hashlib
import os
import re
import shutil
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, NoReturn, TypeVar

Found = TypeVar("Found")
SHARED = os.path.dirname(os.path.realpath(__file__))
if "CASE_IS_ISOLATED" not in os.environ:
    os.execv(sys.executable, [sys.executable, f"{SHARED}/../run.py", "--isolate", *sys.argv])

now, sleep = time.monotonic, time.sleep
BIN = os.path.abspath(sys.argv[1])
CONTROL = sys.argv[2:3] == ["control"]
CHECKOUT = os.getcwd()
DIR = tempfile.mkdtemp(prefix="case-")
BEGAN = now()
children: list[sp.Popen[Any]] = []
# Only the first of these lets the runner try again.
NOT_SET_UP, BROKE_OFF = 2, 4
# Commands that drop packets, narrow or unplug a link, or tamper with system calls.
FAULTY_COMMAND = re.compile(r"\bnft\b.*\b(drop|reject)\b|\btc qdisc\b|\blink set \S+ down\b|\binject=", re.S)
_faulted = False


@dataclass
class _Area:
    lib: str = SHARED
    # How often until() looks, unless it is told.
    step: float = 0.05
    # A verdict ends the process, from any thread. Otherwise it raises SystemExit, so `finally` runs.
    ends_at_once: bool = False
    # Each process leads a session, and so gets its own share of the processors where Linux groups by them.
    own_sessions: bool = False


_area = _Area()


def area(file: str, **habits: Any) -> str:
    """Take the habits of the area whose library is this file, and return that library's folder."""
    global _area
    _area = _Area(os.path.dirname(os.path.abspath(file)), **habits)
    return _area.lib


@atexit.register
def _tidy() -> None:
    # A child that outlived the case could still print, and a case's last line is its figure.
    for child in children:
        child.kill()
    if folder := os.environ.get("KEEP"):
        bulky = shutil.ignore_patterns("data", "*-data*", "disks", "bin", "*.bin", "src-*")
        try:
            shutil.copytree(DIR, folder, dirs_exist_ok=True, ignore=bulky)
        except OSError as error:
            print("not all was kept:", error, file=sys.stderr)


def _end(code: int, text: object, at_once: bool) -> NoReturn:
    print(text, flush=True)
    if at_once:
        _tidy()
        os._exit(code)
    sys.exit(code)


def _note_command(command: str) -> None:
    global _faulted
    _faulted = _faulted or bool(FAULTY_COMMAND.search(command))


def _note_fault(event: str, arguments: tuple[Any, ...]) -> None:
    """Python reports each signal that a case sends and each command that it starts."""
    global _faulted
    if event in ("os.kill", "os.killpg") and arguments[1] != 0:
        _faulted = True
    elif event == "subprocess.Popen":
        _note_command(" ".join(map(str, arguments[1])))


def _crashed(*error: Any) -> None:
    traceback.print_exception(*error)
    _end(BROKE_OFF, f"raised {error[1]!r}", at_once=True)


sys.excepthook = _crashed
sys.addaudithook(_note_fault)


def need(holds: Found | None, why: object) -> Found:
    """Return what holds, or end the case without a verdict."""
    if not holds and _faulted:
        _end(BROKE_OFF, f"after a fault: {why}", _area.ends_at_once)
    if not holds:
        _end(NOT_SET_UP, f"set-up failed: {why}", _area.ends_at_once)
    return holds


def verdict(fault: object, figure: object) -> NoReturn:
    _end(1 if fault else 0, figure, _area.ends_at_once)


def say(*words: object) -> None:
    print(f"[{now() - BEGAN:5.1f}]", *words, flush=True)


def until(holds: Callable[[], Found], seconds: float, step: float | None = None) -> Found:
    """Return the first true result of holds(), or its last."""
    last = now() + seconds
    while not (found := holds()) and now() < last:
        sleep(_area.step if step is None else step)
    return found


def sh(command: str, inside: Iterable[str] = (), text: str | None = None) -> None:
    sp.run([*inside, "sh", "-ec", command], check=True, stdout=sp.DEVNULL, input=text, text=True)
    _note_command(f"{command} {text}")


def spawn(argv: Iterable[object], **options: Any) -> sp.Popen[Any]:
    child = sp.Popen(list(map(str, argv)), **{"start_new_session": _area.own_sessions, **options})
    children.append(child)
    return child


def _go_build(tree: str, program: str, *arguments: str) -> str:
    """Link a program once for all the cases of a run, and give this one a copy."""
    recipe = hashlib.sha256(repr((tree.removeprefix(DIR), arguments)).encode()).hexdigest()
    linked = f"{os.environ.get('CASE_PROGRAMS', DIR)}/{recipe}.bin"
    with open(linked + ".lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not os.path.exists(linked):
            command = ["go", "build", "-C", tree, "-o", linked + ".new.bin", *arguments]
            made = sp.run(command, capture_output=True, text=True)
            need(made.returncode == 0, "go build: " + made.stderr[-2000:])
            os.rename(linked + ".new.bin", linked)
    os.makedirs(os.path.dirname(program), exist_ok=True)
    # An earlier copy may be running.
    os.replace(shutil.copy(linked, f"{program}.{threading.get_ident()}"), program)
    return program


@functools.cache
def build(*names: str, tree: str = CHECKOUT) -> str:
    """Build Go files of the area's library, or else of this one, on the product in a tree."""
    folder = _area.lib if os.path.exists(f"{_area.lib}/{names[0]}.go") else SHARED
    program = f"{DIR if tree == CHECKOUT else tree}/bin/{'-'.join(names)}"
    return _go_build(tree, program, *(f"{folder}/{name}.go" for name in names))


def build_package(package: str, name: str = "") -> str:
    return _go_build(CHECKOUT, f"{DIR}/bin/{name or os.path.basename(package)}", package)


@functools.cache
def source_of(commit: str) -> str:
    tree = f"{DIR}/src-{commit}"
    sh(f"mkdir {tree}; git -C {CHECKOUT} archive {commit} | tar -x -C {tree}")
    return tree


@functools.cache
def kestrel_of(commit: str) -> str:
    """Build an earlier release."""
    program = f"{DIR}/bin/kestrel-{commit}"
    return _go_build(source_of(commit), program, "-trimpath", "-buildvcs=false", "./cmd/kestrel")
