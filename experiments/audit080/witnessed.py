"""A fleet with the default voters, copies of witness.go, and faults. With IN_MEMORY=1 its disks are in memory."""
import random, shutil, sys
sys.path.insert(0, "cases/density/lib")
from carrier import *

dice, wrong = random.Random(knob("SEED", 1)), []
WITNESS = build_package("experiments/audit080/witness.go", "witness")


def breach(*words: object) -> None:
    wrong.append(" ".join(map(str, words))[:300])
    say("BREACH", *words)


def meanwhile(step, *args) -> threading.Thread:
    thread = threading.Thread(target=step, args=args, daemon=True)
    thread.start()
    return thread


class Witnessed(Fleet):
    since = 0.0

    def launch(self) -> None:
        self.bin = knob("OLD", BIN)
        if knob("IN_MEMORY", 0):
            self.data_root = "/dev/shm/data"
        super().launch()

    def configure(self, site: str) -> None:
        # A second init keeps the settings.
        if "plain_clients" not in open(self.config(site)).read():
            super().configure(site)

    def witness(self, site: str, **flags: object) -> Load:
        flags |= {"plant": knob("PLANT", "")}
        load = Load([*self.inside[site], WITNESS, "-addr=" + self.addr(site), *(f"-{k}={v}" for k, v in flags.items())], site)
        load.flags = flags
        need(load.done("start", 60), f"no session at {site}")
        self.loads.append(load)
        return load

    def voters(self, home: str, at: str) -> tuple[str, list[str]]:
        found = until(lambda: (done := self.attempt("locate", home + "/x", "--json", at=at)).returncode == 0 and json.loads(done.stdout), 30, .5)
        return need(found, "no location").get("leader"), found["voters"]

    def whole(self, seconds: float = 120) -> bool:
        """Waits until every group has all its voters."""
        return until(lambda: not re.search(r"[ ][!+]r\d-s|unavailable|is dark", text := self.status()) and "GROUP" in text, seconds, 1)

    def found_anew(self) -> None:
        """A cluster to restore into, whose homes are closed."""
        self.wipe(*self.sites), self.init("--for-restore")
        for site in self.sites:
            self.tool("format", "--config", self.config(site))
        self.start(*self.sites)
        need(until(lambda: "Every cell serves" in self.status(), 60, .5), "no new cluster")

    def image(self, site: str) -> None:
        shutil.rmtree(self.data(site) + "-data", ignore_errors=True)
        self.signal([site], signal.SIGSTOP)
        sh(f"cp -a {self.data(site)} {self.data(site)}-data")
        self.signal([site], signal.SIGCONT)

    def hurt(self, how: str, site: str, seconds: float) -> None:
        """One fault of a node, and its end. An old disk needs an image."""
        if how == "pause":
            self.signal([site], signal.SIGSTOP), sleep(seconds), self.signal([site], signal.SIGCONT)
            return
        {"kill": self.kill, "stop": self.terminate, "reboot": self.power_off}.get(how, self.wipe)(site)
        if how == "empty":
            os.mkdir(self.data(site), 0o700)
        elif how == "old":
            os.rename(self.data(site) + "-data", self.data(site))
        sleep(seconds), self.start(site)

    def judge(self, step: str) -> Tally:
        sleep(.6)
        seen, self.since = Tally(self.loads, self.since or BEGAN), now()
        say(step, {k: (seen.ok[k], seen.failures(k)) for k in seen.failed}, dict(seen.counts), "held", [load.held() for load in self.loads])
        for line in seen.wrong[:4]:
            breach(step, line)
        differing = [s for s in self.nodes if s not in self.ended() and any(v for k, v in self.metrics(s).items() if k.startswith(("kestrel_replicas_differing", "kestrel_replicas_set_aside")))]
        if self.ended() or differing:
            breach(step, "ended", self.ended(), "differing", differing)
        return seen

    def logged(self, *texts: str) -> dict[str, int]:
        return {text: sum(self.log(site).count(text) for site in self.sites) for text in texts}
