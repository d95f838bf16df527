"""A fleet with loads of subscribers.go, and readings of both."""
import atexit, collections, json, os, re, signal, subprocess as sp, sys, threading, urllib.request

sys.path.append(os.path.join(os.path.dirname(__file__), "../../lib"))
import harness, routed
from harness import *
from launcher import in_a_row, numbers_of, site_names

LIB = area(__file__, ends_at_once=True)


def knob(name, default):
    """A setting that the environment may change."""
    return type(default)(os.environ.get(name, default))


class Load:
    def __init__(self, argv, site):
        self.site, self.lines = site, []
        self.process = spawn(argv, stdin=sp.PIPE, stdout=sp.PIPE, text=True, env=os.environ | {"GOMAXPROCS": "2"})
        threading.Thread(target=lambda: [self.lines.append(json.loads(l)) for l in self.process.stdout], daemon=True).start()

    def tell(self, do, **more):
        self.told = now()
        print(json.dumps({"do": do, **more}), file=self.process.stdin, flush=True)
        return self

    def done(self, do, seconds=120):
        since = getattr(self, "told", 0)
        return until(lambda: next((l for l in self.lines[::-1] if l.get("done") == do and l["at"] >= since), None), seconds, .2)

    def held(self):
        return next((l["held"] for l in self.lines[::-1] if "held" in l), 0)


class Tally:
    """What some loads counted between two times."""

    def __init__(self, loads, since, to=None):
        self.seconds = (to or now()) - since
        self.ok, self.counts = collections.Counter(), collections.Counter()
        self.failed, self.buckets = (collections.defaultdict(collections.Counter) for _ in range(2))
        self.firsts, self.wrong = [], []
        for load in loads:
            for line in load.lines[:]:
                if since < line["at"] <= since + self.seconds:
                    self.wrong += [line] * ("wrong" in line)
                    self.counts.update(line.get("counts", {}))
                    self.firsts += line.get("firsts") or []
                    for what, meter in line.get("meters", {}).items():
                        self.ok[what] += meter["OK"]
                        self.failed[what].update(meter.get("Failed", {}))
                        self.buckets[what].update({int(b): n for b, n in meter.get("Buckets", {}).items()})
        self.firsts.sort()

    def ms(self, what, share):
        left = share * self.ok[what]
        for bucket, n in sorted(self.buckets[what].items()):
            if (left := left - n) <= 0:
                return 2 ** ((bucket + .5) / 10) / 1000
        return float("inf")

    def failures(self, what):
        return sum(self.failed[what].values())

    def reasons(self):
        return {what: dict(texts.most_common(3)) for what, texts in self.failed.items() if texts}

    def __str__(self):
        parts = [f"{what} {self.ok[what] / self.seconds:.0f}/s {self.ms(what, .5):.0f}/{self.ms(what, .99):.0f}/{self.ms(what, 1):.0f}ms"
                 + (f" FAILED {self.failures(what)}" if self.failures(what) else "") for what in sorted(self.failed)]
        parts += [f"{what} {n}" for what, n in sorted(self.counts.items()) if what != "released"]
        return "; ".join(parts + [f"WRONG {len(self.wrong)} {self.wrong[0]}" for _ in self.wrong[:1]])


class Fleet(routed.Fleet):
    """Large packets spare the delay line processor time. With delays=False there is no line."""
    health_step, mtu, eth0 = .5, knob("MTU", 30000), "gso_max_segs 1"

    def __init__(self, sizes=(3, 3, 3), settings=None, delays=True, memory="1GiB", trip=in_a_row, history="64MiB", cap_mb=0, in_memory=False):
        """With cap_mb each node has a control group of that much memory, and otherwise a heap of `memory`."""
        super().__init__(site_names(sizes), trip, f"settings: {json.dumps(settings)}" if settings else "", env={} if cap_mb else {"GOMEMLIMIT": memory})
        self.history, self.loads, self.groups = history, [], {}
        if cap_mb:
            self.confine(self.sites, cap_mb)
        if in_memory:
            self.data_root = "/dev/shm/data"
        build("subscribers")
        self.route(routed.DelayLine(["wide"], zone_bits=16, queue=1 << 15) if delays else None)
        sh("echo 0 | tee /proc/sys/net/ipv4/conf/*/send_redirects; ip addr add 10.0.0.1/32 dev lo")
        for a in range(len(sizes) * delays):
            for b in range(len(sizes)):
                if a != b:
                    self.line.delay(f"10.{a + 1}.0.0", f"10.{b + 1}.0.0", trip(a, b) // 2)
        for n, site in enumerate(self.sites):
            self.plug(site, f"10.{numbers_of(site)[0] + 1}.{n}", f"v{n}")
        self.launch()

    def own_settings(self, site):
        own = super().own_settings(site) | {"lab": "{plain_clients: true, profiling: true}"}
        return own | ({"history_size": self.history} if self.history else {})

    def wrap(self, site):
        return ["sh", "-c", f'echo $$ > {self.groups[site]}/cgroup.procs; exec "$@"', "-"] if site in self.groups else []

    def confine(self, sites, mb):
        """From their next start, the sites' nodes each have a control group of so much memory."""
        own = next(line.split(":", 2)[2].strip() for line in open("/proc/self/cgroup") if ":memory:" in line)
        tidy = harness._tidy

        def remove():
            self.kill(*self.sites)
            while self.groups:
                os.rmdir(self.groups.popitem()[1])
        atexit.register(remove)
        harness._tidy = lambda: (remove(), tidy())
        for site in sites:
            os.mkdir(group := f"/sys/fs/cgroup/memory{own}/{os.path.basename(DIR)}-{site}")
            self.groups[site] = group
            sh(f"echo {mb}M > {group}/memory.limit_in_bytes")

    def ended(self):
        """The nodes that have ended by themselves, with their codes."""
        return {site: node.returncode for site, node in self.nodes.items() if node.poll() is not None}

    def argv(self, *args, at=None):
        return ([] if at is False else self.inside[at or self.usual_site()]) + super().argv(*args, at=at)

    def between(self, sources, targets, match=""):
        return "iifname != wide " * bool(self.line) + super().between(sources, targets, match)

    def load(self, site, cores=None, **flags):
        argv = [*self.inside[site], *(["taskset", "-c", cores] if cores else []), build("subscribers"), "-addr=" + self.addr(site)]
        load = Load(argv + [f"-{flag}={value}" for flag, value in flags.items()], site)
        need(load.done("open", 60), f"no session at {site}")
        self.loads.append(load)
        return load

    def darken(self, sites):
        """Cuts the sites off and freezes their processes."""
        began = self.cut(sites)
        self.freeze(sites, signal.SIGSTOP)
        return began

    def freeze(self, sites, how):
        self.signal([s for s in sites if s in self.nodes], how)
        for load in self.loads:
            if load.site in sites:
                load.process.send_signal(how)

    def lighten(self, sites):
        self.freeze(sites, signal.SIGCONT)
        return self.heal()

    def fetch(self, site, path, seconds=60):
        return urllib.request.urlopen(f"http://{self.ip[site]}:7402{path}", timeout=seconds).read()

    def metrics(self, site):
        return {m[1]: float(m[2]) for m in re.finditer(r"(?m)^(\w\S*(?:\{.*\})?) (\S+)$", self.fetch(site, "/metrics").decode())}

    def profile(self, site, file, seconds=5):
        """Writes a profile of the processor, or with no seconds of the heap, into the folder that PROFILES names."""
        def write():
            with open(f"{os.environ['PROFILES']}/{file}", "wb") as out:
                out.write(self.fetch(site, f"/debug/pprof/profile?seconds={seconds}" if seconds else "/debug/pprof/heap"))
        if "PROFILES" in os.environ:
            threading.Thread(target=write, daemon=True).start()

    def cpu(self):
        """The seconds that each node has used, and all loads and the delay line."""
        def used(process):
            try:
                return sum(map(int, open(f"/proc/{process.pid}/stat").read().rpartition(")")[2].split()[11:13])) / 100
            except OSError:
                return 0
        return {site: used(node) for site, node in self.nodes.items()} | {
            "loads": sum(used(load.process) for load in self.loads), "line": used(self.line.process) if self.line else 0, "at": now()}

    def cores(self, before):
        after = self.cpu()
        used = {name: (after[name] - before.get(name, 0)) / (after["at"] - before["at"]) for name in after if name != "at"}
        top = max(self.nodes, key=used.get)
        return f"cores: nodes {sum(used[s] for s in self.nodes):.2f} (most {top} {used[top]:.2f}) loads {used['loads']:.2f} line {used['line']:.2f}"

    def resident_mb(self, site):
        try:
            return int(open(f"/proc/{self.nodes[site].pid}/statm").read().split()[1]) // 256
        except OSError:
            return 0

    def disk_mb(self, site):
        return int(sp.run(["du", "-sm", self.data(site)], capture_output=True, text=True).stdout.split()[0])

    def status(self, at=None):
        return self.run("status", at=at)[1]

    def watch(self, loads, seconds, step=2, more=lambda: "", done=lambda: False):
        """Prints what the loads see, step by step."""
        began = now()
        while now() < began + seconds and not done():
            since, before = now(), self.cpu()
            sleep(step)
            say(Tally(loads, since), "|", self.cores(before), more())
        if reasons := Tally(loads, began).reasons():
            say("reasons:", reasons)
