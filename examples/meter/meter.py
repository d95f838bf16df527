"""A controller that fails over. It counts up in each record that it owns, and stands by for the others'.

    kestrel sidecar --addr ADDR --socket a.sock &
    KESTREL_SOCKET=a.sock python3 meter.py r0-s0/meters/1 r0-s0/meters/2

Start a second copy with no keys, beside a sidecar at another site. Then kill or pause the first.
"""

import signal
import sys
from contextlib import suppress

import kestrel
from kestrel import sidecar


def count(lease: sidecar.Lease) -> None:
    """Runs for each lease, created or inherited, and goes on from the last saved value."""
    total = int(lease.value)
    while lease.held:
        total += 1
        lease.put(b"%d" % total)
        lease.sleep(0.1)


def show(event: sidecar.Event) -> None:
    lease = event.lease
    print(event.kind, lease.key, "fence", lease.fence, "count", lease.value.decode(), flush=True)


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    client = sidecar.Client()
    session = sidecar.Session(client, "meter", pool="meters", capacity=1000, work=count, notify=show)
    with session, suppress(KeyboardInterrupt):
        for key in sys.argv[1:]:
            with suppress(kestrel.Exists):
                session.create(key, b"0")
        session.wait_standby()
        print("standing by at", session.site, flush=True)
        signal.pause()


if __name__ == "__main__":
    main()
