"""A Python controller that does random things to shared records, and prints what it was told. pyworker URL NAME TTL SECONDS HOME..."""
import json, os, random, sys, threading, time, traceback
sys.path.insert(0, os.path.abspath("python"))
import kestrel

url, name, ttl, seconds, *homes = sys.argv[1:]
now, lock = time.monotonic, threading.Lock()
end = now() + float(seconds)
def say(event, **more):
    with lock:
        print(json.dumps({"event": event, "who": name, "at": now(), **more}), flush=True)
threading.excepthook = lambda a: say("died", text="".join(traceback.format_exception(a.exc_value)))
client = kestrel.Client(url)
session = kestrel.Session(client, name, ttl=float(ttl), pool="p")

def turn(thread):
    home, op = random.choice(homes), random.choice(["try", "wait", "wait", "request", "create", "bundle", "bundle-request", "exists"])
    key = f"{home}/b{random.randrange(2)}/0" if "bundle" in op else f"{home}/k{random.randrange(3)}"
    doing[thread] = began = now(), op, key
    token = f"{name}.{thread}.{random.getrandbits(40)}"
    try:
        lease = {"try": lambda: session.acquire(key), "wait": lambda: session.acquire(key, wait=True), "exists": lambda: session.acquire(key, wait=True, if_exists=True),
                 "request": lambda: session.request(key), "bundle-request": lambda: session.request(key), "create": lambda: session.create(key, token.encode()),
                 "bundle": lambda: session.create_bundle(key[-4:-2], {key[:-1] + str(i): token.encode() for i in range(3)})}[op]()
    except kestrel.Error as error:
        say("failed", op=op, key=key, kind=type(error).__name__, text=str(error), token=token, began=began[0])
        return time.sleep(0.05)
    leases, since, last = [lease, *lease.mates], now(), {}
    for l in leases:
        say("grant", op=op, key=l.key, fence=l.fence, version=l.version, value=l.value.decode(), mates=len(leases), began=began[0], token=token)
    until = now() + random.choice([0, 0.02, 0.1, 0.3, 0.3, 1.5])
    while now() < until and not lease.lost and not lease.recalled:
        for l in leases:
            t = now()
            if l.held:
                last[l.key] = t
        if random.random() < 0.3:
            l, value = random.choice(leases), f"{token}.{random.getrandbits(30)}"
            try:
                say("put", key=l.key, fence=l.fence, value=value, version=l.put(value.encode()))
            except kestrel.Error as error:
                say("failed", op="put", key=l.key, kind=type(error).__name__, text=str(error), token=value)
        time.sleep(0.01)
    for l in leases:
        if l.key in last:
            say("believed", key=l.key, fence=l.fence, since=since, last=last[l.key])
    try:
        if "bundle" not in op and random.random() < 0.2:
            say("deleting", key=key, fence=lease.fence)
            client.delete(key, lease.fence)
    except kestrel.Error:
        pass
    try:
        lease.release()
    except kestrel.Error as error:
        say("failed", op="release", key=key, kind=type(error).__name__, text=str(error), token="")

doing = {}
def loop(thread):
    while now() < end:
        turn(thread)
    del doing[thread]
for thread in range(3):
    threading.Thread(target=loop, args=[thread], daemon=True).start()
time.sleep(float(seconds))
while doing and now() < end + 35:
    time.sleep(0.2)
say("done", hung=list(doing.values()), undoing=dict(session._undoer._keys))
time.sleep(600)
