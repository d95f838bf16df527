"""The library's own threads. Each outlives any exception, and none keeps a program from exiting.

They pace themselves with time.sleep. Some builds of Python time every other wait by the date.
"""

import logging
import math
import threading
import time
from collections.abc import Callable

_RETRY_SECONDS = 0.05
_REPORT_SECONDS = 10.0
_log = logging.getLogger("kestrel")


def start(body: Callable[[], object]) -> threading.Thread:
    """Run a body in a new thread, under persist."""
    thread = threading.Thread(target=persist, args=[body], name="kestrel", daemon=True)
    thread.start()
    return thread


def persist(body: Callable[[], object]) -> None:
    """Call a body until it returns. It must be able to begin again wherever it has failed."""
    reported = -math.inf
    while True:
        try:
            body()
            return
        except BaseException:
            try:
                time.sleep(_RETRY_SECONDS)
                if time.monotonic() - reported > _REPORT_SECONDS:
                    reported = time.monotonic()
                    _log.exception("a thread of the library has failed, and goes on")
            except BaseException:
                # The log may lack memory or descriptors too.
                continue
