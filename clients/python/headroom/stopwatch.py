"""The clock by which a session counts its reservation's time."""

import sys
import time


def now() -> float:
    """Returns seconds on a clock that nothing slews, and that goes on while this machine is suspended, as the edge's does."""
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
    if sys.platform != "linux":
        return time.monotonic()
    while True:
        raw, awake, always = map(time.clock_gettime, (time.CLOCK_MONOTONIC_RAW, time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME))
        if time.clock_gettime(time.CLOCK_MONOTONIC) - awake < 0.001:  # A stop between the readings must not pass for a suspension.
            return raw + always - awake
