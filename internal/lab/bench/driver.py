"""Makes the calls that arrive as lines of JSON, and prints each one's result and time."""

import json
import ssl
import sys
import time
import zlib
from base64 import b64decode
from collections.abc import Callable
from typing import Any

import kestrel

url, identity = sys.argv[1:]
tls = ssl.create_default_context(cafile=f"{identity}/ca.crt")
tls.load_cert_chain(f"{identity}/tls.crt", f"{identity}/tls.key")
client = kestrel.Client(url, tls)
session = kestrel.Session(client, "python")
leases: dict[str, kestrel.Lease] = {}


def seen(record: kestrel.Record) -> dict[str, str | int]:
    return {"key": record.key, "version": record.version, "sum": zlib.crc32(record.value)}


def acquire(key: str) -> int:
    leases[key] = session.acquire(key)
    return leases[key].fence


def watch(prefix: str, after: int) -> None:
    for change in client.watch(prefix, after):
        if change.kind == "PUT":
            print(json.dumps(seen(change.record)), flush=True)


def search(query: str, limit: int) -> list[str]:
    answer = client.search(query, limit)
    if answer.incomplete:
        sys.exit("the search was incomplete")
    return [host.id for host in answer.hosts]


calls: dict[str, Callable[..., Any]] = {
    "acquire": acquire,
    "release": lambda key: leases[key].release(),
    "put": lambda key, value: leases[key].put(value),
    "get": client.get,
    "list": lambda prefix, values: list(client.records(prefix, values=values)),
    "watch": watch,
    "search": search,
}

for line in sys.stdin:
    name, *arguments = json.loads(line)
    if name == "put":
        arguments[1] = b64decode(arguments[1])
    began = time.monotonic_ns()
    result = calls[name](*arguments)
    took = time.monotonic_ns() - began
    print(json.dumps({"result": result, "nanoseconds": took}, default=seen), flush=True)
