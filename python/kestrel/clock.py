"""The clock that times leases and the ages of reports, and the deadlines of calls."""

import math
import sys
import time

if sys.platform == "linux":
    _asleep = -math.inf

    def now() -> float:
        """Seconds. Unlike time.monotonic they count a suspend, and no correction of the date slows them."""
        global _asleep
        before = time.clock_gettime(time.CLOCK_MONOTONIC)
        with_suspends = time.clock_gettime(time.CLOCK_BOOTTIME)
        after = time.clock_gettime(time.CLOCK_MONOTONIC)
        # The count changes only as far as the readings prove, so a pause between them does nothing to it.
        _asleep = asleep = min(max(_asleep, with_suspends - after), with_suspends - before)
        return time.clock_gettime(time.CLOCK_MONOTONIC_RAW) + asleep

elif sys.platform == "darwin":

    def now() -> float:
        return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)

else:
    now = time.monotonic
