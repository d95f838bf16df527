"""The callers' part of actor.go, in Python behind the sidecar whose socket is the argument."""

import json
import os
import sys
import threading
import time
from typing import Any

import kestrel
from kestrel import sidecar

sessions: dict[str, sidecar.Session] = {}


def say(**fields: Any) -> None:
    os.write(1, (json.dumps({"at": time.monotonic(), **fields}) + "\n").encode())


def obey(o: dict[str, Any]) -> None:
    def notify(event: sidecar.Event) -> None:
        lease = event.lease
        say(event=event.kind, name=o["name"], key=lease.key, fence=lease.fence, held=lease.held, pushed=lease.pushed)

    lease = None
    try:
        if o["do"] == "open":
            terms = {name: o[name] for name in ("pool", "capacity", "failback")}
            sessions[o["name"]] = sidecar.Session(sidecar.Client(sys.argv[1]), o["name"], notify=notify, **terms)
        elif o["do"] == "close":
            sessions[o["name"]].close()
        elif o["do"] == "request":
            lease = sessions[o["name"]].request(o["key"], timeout=o["timeout"])
        else:
            lease = sessions[o["name"]].acquire(o["key"], wait=o["wait"], bundle=o["bundle"], timeout=o["timeout"])
    except kestrel.Error as error:
        return say(id=o["id"], error=repr(error))
    say(id=o["id"])
    try:
        if lease:
            lease.put(b"taken")
    except kestrel.Error:
        pass


for line in sys.stdin:
    threading.Thread(target=obey, args=[json.loads(line)], daemon=True).start()
