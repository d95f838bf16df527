"""The benchmark's Python controller. See writer.go."""

import sys
import threading
from concurrent.futures import Future

from kestrel import sidecar

name, pool, window, *keys = sys.argv[1:]
VALUE = bytes(128)


def work(lease: sidecar.Lease) -> None:
    room = threading.Semaphore(int(window))

    def written(_: Future[int]) -> None:
        room.release()

    while lease.held:
        room.acquire()
        lease.put_async(VALUE).add_done_callback(written)


session = sidecar.Session(sidecar.Client(), name, pool=pool, capacity=100, work=work)
session.wait_standby()
for key in keys:
    session.acquire(key)
print("ready", flush=True)
threading.Event().wait()
