"""Importing this plays one of three scenes in which the cancel of a failed acquire is late. A record of the pool "radios" waits for an heir.

stack: CALLERS (9) controllers of "tools" acquire it in turn, and each is cut off before its answer and expires. Then all return.
close: one does so, and closes its session while it is cut off. When the cut has healed, its process opens another with the same name and failback.
heir: one does so while a standby of "tools" writes what it inherits. The caller returns, and the standby then closes.
Must hold: the record is in "radios", and no caller is granted it. Environment: SCENE, CALLER (go, or py or java behind a sidecar), REOPEN_AFTER=10 (seconds),
OTHERS=0 (more acquires that fail in the cut). Control: the cut heals at once."""
import glob, itertools, json, os, subprocess as sp, sys, threading
from typing import Any

sys.path.insert(0, os.path.join(os.path.dirname(os.path.realpath(__file__)), "..", "..", "lib"))
import harness, launcher, routed
from harness import BIN, CONTROL, DIR, build, need, say, sleep, spawn, until

HERE = harness.area(__file__, ends_at_once=True)
SCENE, KEY, ids = os.environ.get("SCENE", "stack"), "r0-s0/radio", itertools.count(1)
CALLERS = int(os.environ.get("CALLERS", 9)) if SCENE == "stack" else 1
CALLER, CLASSES = os.environ.get("CALLER", "go"), f"{DIR}/classes:/usr/share/java/gson.jar"
if CALLER == "java":
    sp.run(["javac", "-cp", CLASSES, "-d", f"{DIR}/classes", *glob.glob(f"{harness.CHECKOUT}/java/src/main/java/com/example/kestrel/*.java"), f"{HERE}/Actor.java"], check=True)
f = routed.Fleet(launcher.site_names([1, 1, 1]), lambda a, b: 200)
f.route_evenly(100)
for r, site in enumerate(f.sites):
    f.plug(site, f"10.{r + 1}.1", site)
for n in range(CALLERS):
    f.plug(f"c{n}", f"10.2.{50 + n}", f"c{n}")
f.launch()


class Actor:
    def __init__(self, machine: str, **terms: Any) -> None:
        argv, socket = [build("actor"), f.addr("r1-s0")], f"/dev/shm/{machine}.sock"
        if machine.startswith("c") and CALLER != "go":
            need(spawn([*f.inside[machine], BIN, "sidecar", "--socket", socket, "--addr", f.addr("r1-s0")], stdout=sp.PIPE).stdout.readline(), "no sidecar")
            argv = [sys.executable, f"{HERE}/actor.py", socket] if CALLER == "py" else ["java", "-cp", CLASSES, "Actor", socket]
        self.process = spawn([*f.inside[machine], *argv], stdin=sp.PIPE, stdout=sp.PIPE, text=True, env=os.environ | {"PYTHONPATH": f"{harness.CHECKOUT}/python"})
        self.lines: list[dict[str, Any]] = []
        self.terms = terms
        threading.Thread(target=lambda: [self.lines.append(json.loads(line)) for line in self.process.stdout], daemon=True).start()
        need(not self.call("open"), "no session")

    def call(self, do: str, timeout: float = 14, **more: Any) -> str:
        """Returns the error."""
        print(json.dumps({"id": (number := next(ids)), "do": do, "timeout": timeout, "wait": False, "bundle": "", **self.terms, **more}), file=self.process.stdin, flush=True)
        return need(until(lambda: [line for line in self.lines if line.get("id") == number], 30, .01), "no answer")[0].get("error", "")


def place() -> tuple[str, str]:
    record = f.json("get", KEY, at="r0-s0")
    return record.get("owner", ""), record.get("pool", "")


radio = Actor("r0-s0", name="radio", pool="radios")
need(not radio.call("create", keys=[KEY]) and not radio.call("close") and until(lambda: place() == ("", "radios"), 10), "the record does not wait")
callers = [Actor(f"c{n}", name=f"tool{n}", pool="tools", failback=True, capacity=10 * (SCENE == "heir")) for n in range(CALLERS)]
heir = SCENE == "heir" and Actor("r2-s0", name="heir", pool="tools", capacity=10, writes=True)
for n, caller in enumerate(callers):
    caller.call("acquire", key=f"r0-s0/own-{n}")
    fence = f.json("get", KEY)["fence"]
    cutting = threading.Timer(.05, f.cut, [[f"c{n}"], f.sites])
    cutting.start()
    say(need(caller.call("acquire", 1, key=KEY), "the acquire did not fail"))
    need(f.json("get", KEY)["fence"] != fence, "the acquire was not granted")
    for other in range(int(os.environ.get("OTHERS", 0))):
        caller.call("acquire", .01, key=f"r0-s0/other-{other}")
    CONTROL and f.heal()
    need(until(lambda: not place()[0].startswith("tool"), 20, .2), "the caller does not expire")
sleep(2)
SCENE == "close" and say("close:", callers[0].call("close", 3))
say("before the cut heals:", place())
f.heal()
SCENE == "close" and (sleep(int(os.environ.get("REOPEN_AFTER", 10))), need(not callers[0].call("open"), "no second session"))
sleep(15)
heir and (say("before the standby closes:", place()), heir.call("close"), sleep(5))
granted = [line for caller in callers for line in caller.lines if line.get("key") == KEY and line["held"]]
harness.verdict(granted or place() != ("", "radios"), f"{SCENE}, {CALLER}: owner and pool are {place()}, and failed callers have held it {len(granted)} times")
