"""Load over the HTTP front, through the Python client and raw calls, in the format of load.go. Usage: pyload.py SETTINGS_JSON NUMBER
It calms down when its input ends: it releases all that it has, and keeps its sessions open until it is killed."""
import base64, itertools, json, os, random, ssl, sys, threading, time
sys.path.insert(0, os.path.abspath("python"))
import kestrel
from kestrel.transport import call_on
S, N = json.loads(sys.argv[1]), int(sys.argv[2])
now = lambda: time.monotonic() - S["Epoch"]
ids, out, lock, calm = itertools.count(10**9 * (N + 1)), open(f"{S['History']}.{N}", "w", buffering=1), threading.Lock(), threading.Event()
R = random.Random(S["Seed"] * 100 + N)
NAMES = [(kestrel.Unknown, "unknown"), (kestrel.Fenced, "fenced"), (kestrel.Held, "held"), (kestrel.NotFound, "notfound"), (kestrel.Invalid, "invalid"),
         (kestrel.VersionMismatch, "mismatch"), (kestrel.Exists, "exists"), (kestrel.Denied, "other"), (kestrel.Refused, "refused"), (Exception, "other")]


def note(row):
    with lock:
        out.write(json.dumps({**row, "py": N}) + "\n")


def done(op, start, error, row):
    note({**row, "op": op, "s": start, "e": now(), "r": next(n for k, n in NAMES if isinstance(error, k)) if error else "ok", **({"err": repr(error)} if error else {})})


def attempt(call):
    try:
        return call(), None
    except Exception as error:
        return None, error


def value_of(tag, size): return b"%d %d " % (tag, size) + bytes([tag & 255]) * size
def new_value(): return (tag := next(ids)), value_of(tag, R.randrange(S["LargeBytes"] if R.random() < .02 else 100))
def tag_of(value):
    parts = value.split(b" ", 2)
    return 0 if not value else int(parts[0]) if len(parts) == 3 and value == value_of(int(parts[0]), len(parts[2])) else -1
def describe(r): return {"k": r.key, "f": r.fence, "v": r.version, "t": tag_of(r.value), "o": r.owner, "q": r.queue}
def some_key(kind): return f"{R.choice(S['Homes'])}/{kind}/{R.randrange(S['Keys'])}"


class Context:
    """Reloads the certificate's folder, as docs/security.md asks of Python programs."""
    verify_mode, check_hostname, post_handshake_auth, loaded, at = ssl.CERT_REQUIRED, True, None, None, 0
    folder = S.get("Identity")
    def wrap_socket(self, *args, **options):
        if time.monotonic() - self.at > .5:
            try:
                context = ssl.create_default_context(cafile=self.folder + "/ca.crt")
                context.load_cert_chain(self.folder + "/tls.crt", self.folder + "/tls.key")
                self.loaded, self.at = context, time.monotonic()
            except OSError:
                pass
        return self.loaded.wrap_socket(*args, **options)


TLS = Context() if S.get("Identity") else None
clients = {s: kestrel.Client(f"{'https' if TLS else 'http'}://{a[:-1]}2", TLS) for s, a in S["Addr"].items()}
def anywhere(): return clients[R.choice(S["Sites"])]
believing = {}


def sample():
    while not time.sleep(.01):
        for lease, state in list(believing.items()):
            at = now()
            if lease.held:
                state["e"] = at
            elif state["e"] > state["told"]:
                state["told"] = state["e"]
                note({"op": "believed", "c": state["c"], "k": lease.key, "f": lease.fence, "e": state["e"]})
            elif lease.lost:
                del believing[lease]


def retried(session, lease, value, expected):
    """A batch that is sent to one node, given up on, and sent again to others (BatchRequest.retry)."""
    lease._sequence += 1
    request = {"session": session._token, "request_id": R.getrandbits(63) | 1, "mutations": [
        {"key": lease.key, "fence": lease.fence, "value": base64.b64encode(value).decode(), "sequence": lease._sequence, "expected_version": expected}]}
    for timeout in R.choice([.005, .03, .1]), .3, 14.5:
        connection, error = attempt(lambda: anywhere().transport.connect(1))
        if connection:
            connection.sock.settimeout(timeout)
            answer, error = attempt(lambda: call_on(connection, "Ownership/Batch", request))
            connection.close()
            if not error:
                return int(answer["versions"][0])
            if not isinstance(error, kestrel.Unknown):
                raise error
            request["retry"] = True
    raise kestrel.Unknown("gave up") if "retry" in request else error


def own(c, name, session, pool):
    while not calm.wait(R.random() * .3) and not session._closed.is_set():
        how, kind = R.choice(["try", "try", "queue", "create", "try-exists", "queue-exists", "request"]), "c"
        key, (tag, value), start = some_key(kind), new_value(), now()
        row = {"c": c, "how": how, "keys": [key], "name": name, **({"t": tag} if how == "create" else {})}
        lease, error = attempt(lambda: session.create(key, value) if how == "create" else session.request(key) if how == "request"
                               else session.acquire(key, wait=how.startswith("queue"), if_exists=how.endswith("exists")))
        done("acquire", start, error, {**row, **({"f": lease.fence} if lease else {})})
        if not lease:
            continue
        note({"op": "event", "kind": "granted", "c": c, "k": key, "f": lease.fence, "e": now(), "v": lease.version, "t": tag_of(lease.value), "name": name})
        believing[lease], version = {"c": c, "e": 0, "told": 0}, lease.version
        for _ in range(R.randrange(12)):
            last, step, (tag, value) = lease.lost or lease.recalled, R.random(), new_value()
            expected = version + R.randrange(3) // 2 if R.random() < .2 else None
            m, start = {"k": key, "f": lease.fence, "n": 0 if step < .15 else lease._sequence + 1, **({} if expected is None else {"if": expected})}, now()
            got, error = attempt(lambda: anywhere().delete(key, lease.fence, if_version=expected) if step < .04 else anywhere().put(key, value, lease.fence, if_version=expected) if step < .15
                                 else retried(session, lease, value, expected) if step < .4 and not S.get("Patient") else lease.put(value, if_version=expected))
            done("write", start, error, {"c": c, "t": tag, "m": [m], "del": step < .04, "vs": [got]})
            version = got or version
            if last or calm.wait(R.random() * .2):
                break
        start = now()
        done("release", start, attempt(lease.release)[1], {"c": c, "k": key, "f": lease.fence})


def control(slot):
    while not calm.is_set():
        c, site, pool, ttl = next(ids), R.choice(S["Sites"]), R.choice(["", "p"]), R.choice([None, 3, 6])
        session, error = attempt(lambda: kestrel.Session(clients[site], f"py{N}-{slot}", ttl=ttl, pool=pool))
        if error:
            time.sleep(.5)
            continue
        name = f"py{N}-{slot}@{site}"
        note({"op": "open", "c": c, "name": name, "pool": pool, "ttl": ttl or 0, "e": now()})
        for _ in range(2):
            threading.Thread(target=own, args=[c, name, session, pool], daemon=True).start()
        if not calm.wait(R.uniform(10, 90)):
            start = now()
            done("close", start, attempt(session.close)[1], {"c": c})


def read():
    while not calm.wait(R.random() * .05):
        key, start = some_key(R.choice("ccp")), now()
        if R.random() < .05:
            prefix = R.choice([key.rsplit("/", 1)[0] + "/", ""])
            records, error = attempt(lambda: [describe(r) for r in anywhere().records(prefix, values=True)])
            done("list", start, error, {"prefix": prefix, "records": records or []})
        else:
            record, error = attempt(lambda: anywhere().get(key))
            done("get", start, error, describe(record) if record else {"k": key})


def watch(prefix):
    after = None
    while not time.sleep(.1):
        w, start, first = next(ids), now(), True
        try:
            for page in anywhere().transport.stream("Ownership/Watch", {"prefix": prefix, "after": after}):
                if first:
                    done("watch", start, None, {"w": w, "prefix": prefix, "rev": int(page["revision"]), "now": after is None})
                first, after = False, int(page["revision"])
                for c in page["changes"]:
                    note({**describe(kestrel.client._record(c["record"])), "op": "change", "w": w, "kind": c["kind"].lower(), "rev": int(c["revision"]), "e": now()})
        except Exception as error:
            done("watch-ended", start, error, {"w": w, "prefix": prefix, "after": after})
            after = None if "kept" in str(error) or "moved" in str(error) else after


def report(site):
    while not calm.wait(1):
        start = now()
        done("report", start, attempt(lambda: reporters[site].report("h-" + site, {"at": start, "cpu": R.choice([24, 26, 49, 51])}))[1], {"host": "h-" + site})


def search():
    while not calm.wait(.2):
        start, site = now(), R.choice(S["Sites"])
        answer, error = attempt(lambda: clients[site].search("cpu < 60"))
        done("search", start, error, {"at": site, **({"incomplete": answer.incomplete, "hosts": {h.id: h.attrs["at"] for h in answer.hosts}} if answer else {})})


if N == 0:
    operator = type("Operator", (Context,), {"folder": S["Operator"]})()
    reporters = {s: kestrel.Client(f"https://{a[:-1]}2", operator) for s, a in S["Addr"].items()}
for target, args in [(report, [s]) for s in S["Sites"] if N == 0] + [(search, [])] + [(sample, []), (read, []), (read, []), (watch, [R.choice(S["Homes"]) + "/"])] + [(control, [i]) for i in range(3)]:
    threading.Thread(target=target, args=args, daemon=True).start()
sys.stdin.read()
calm.set()
time.sleep(1000)
