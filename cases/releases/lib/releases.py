"""A fleet that an earlier release founds, with mutual TLS, and one controller of that release which runs throughout.
Upgrades and restores take only the steps of CHANGELOG.md and docs/backup.md."""
import os, shutil, sys, threading
import subprocess as sp
sys.path.append(os.path.join(os.path.dirname(__file__), "../../lib"))
import launcher
from harness import BIN, CHECKOUT, CONTROL, DIR, area, build, kestrel_of, need, say, sleep, source_of, spawn, until, verdict

area(__file__, ends_at_once=True)
COMMITS = {"0.3.0": "b846b12", "0.4.0": "1d107de", "0.5.0": "6d0dab86", "0.6.0": "92e3fd7f", "0.7.0": "1cd84bd9"}


class Fleet(launcher.Fleet):
    health_in_words = True

    def __init__(self, binary):
        super().__init__(launcher.site_names([2, 2, 2]), tls=True, binary=binary)
        self.ip = {site: "127.{}.0.{}".format(*(n + 1 for n in launcher.numbers_of(site))) for site in self.sites}
        os.environ["KESTREL_IDENTITY"] = self.operator
        self.launch()

    def step(self, *args, **where):
        code, text = self.run(*args, **where)
        say("kestrel", *args[:2], "->", text[-400:])
        if code:
            verdict(True, f"a step of the manual exits {code}")

    def recovers(self):
        if not self.becomes_healthy():
            verdict(True, "the fleet is not healthy: " + self.run("status")[1])

    def crash_into(self, binary):
        """Sites are cut off one after another, so each voter's log ends elsewhere, with entries that it never applied."""
        for site in self.sites:
            self.cut([site])
            sleep(0.1)
        self.kill(*self.sites)
        self.heal()
        self.bin = binary
        for site in self.sites:
            self.tool("config", "check", "--config", self.config(site))
        self.start(*self.sites)
        self.recovers()

    def replace(self):
        self.wipe(*self.sites)
        self.init("--for-restore")
        for site in self.sites:
            self.tool("format", "--config", self.config(site))
        self.start(*self.sites)


class Counters:
    """Judges the controller's lines as they come. One goroutine has each record, so its lines are in order."""

    def __init__(self, fleet, tree):
        self.keys = [f"{site}/k{i}" for site in fleet.sites for i in range(30)]
        self.fence, self.owed = dict.fromkeys(self.keys, 0), dict.fromkeys(self.keys, 0)
        self.spent, self.written, self.counts = dict(self.fence), set(), {"granted": 0, "saved": 0, "released": 0}
        identity = f"{DIR}/counters"
        fleet.tool("cert", "issue", "controller/counters", "--dir", fleet.dir, "--out", identity, *(f"--prefix={s}/" for s in fleet.sites))
        argv = [build("counters", tree=tree), identity, fleet.addr(*fleet.sites), *self.keys]
        self.process = spawn(argv, stdin=sp.PIPE, stdout=sp.PIPE, text=True)
        threading.Thread(target=self.judge, daemon=True).start()

    def judge(self):
        for line in self.process.stdout:
            event, key, *numbers = line.split()
            fence, version = map(int, numbers)
            stale = fence < self.fence[key] or fence <= self.spent[key]
            lost = version < self.owed[key] + (event == "saved")
            if event == "released":
                self.spent[key] = max(self.spent[key], fence)
            elif event == "garbled" or stale or lost:
                verdict(True, f"{line.strip()}, after the fence {self.fence[key]} and the version {self.owed[key]}")
            else:
                self.fence[key], self.owed[key] = fence, version
            if event == "saved":
                self.written.add(key)
            self.counts[event] += 1
        verdict(True, "the controller has ended")

    def write_all(self):
        self.written = set()
        if not until(lambda: len(self.written) == len(self.keys), 45):
            verdict(True, f"only {len(self.written)} of {len(self.keys)} records are written again")


def go_through(*releases):
    """Back up and upgrade each release in turn, under load. Then restore each backup, the newest first."""
    binaries = [BIN if CONTROL else kestrel_of(COMMITS[name]) for name in releases] + [BIN]
    fleet = Fleet(binaries[0])
    load, backups = Counters(fleet, CHECKOUT if CONTROL else source_of(COMMITS[releases[0]])), {}
    os.mkdir(f"{DIR}/backups")
    load.write_all()
    for name, successor in zip(releases, binaries[1:]):
        sleep(8)
        backups[f"{DIR}/backups/{name}"] = dict(load.owed)
        fleet.step("backup", f"{DIR}/backups/{name}")
        fleet.crash_into(successor)
        load.write_all()
    for generation, (file, owed) in enumerate(reversed(backups.items()), 1):
        fleet.replace()
        shutil.copy(f"{fleet.dir}/ca/ca.crl", f"{DIR}/counters")
        restore = ["restore", file, "--generation", generation]
        until(lambda: fleet.run(*restore, "--dry-run")[0] == 0, 60, 1)
        need(all(owed.values()), "the backup began before every record had a value")
        load.owed, load.spent = owed, dict(load.fence)
        fleet.step(*restore)
        fleet.step("report", "--forget-silent", "--all-sites")
        fleet.recovers()
        load.write_all()
    verdict(False, f"{load.counts['granted']} grants and {load.counts['saved']} writes: none lost, and no fence repeated")
