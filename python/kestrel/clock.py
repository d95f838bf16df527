"""The clock that times leases and the ages of reports."""

import sys
import time

if sys.platform == "linux":

    def now() -> float:
        """Seconds, with those for which the machine was suspended, which time.monotonic leaves out."""
        return time.clock_gettime(time.CLOCK_BOOTTIME)

elif sys.platform == "darwin":

    def now() -> float:
        return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)

else:
    now = time.monotonic
