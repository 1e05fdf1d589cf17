#!/usr/bin/env python3
"""A stream that is deleted and made anew under a running export gets the newest events first, and the older ones after them.
The resent copies of the newest are dropped as duplicates, so a release stands only before its own admit.

CONTROL=1: no event comes in the 3 s after the stream is made."""
from nats import *

cluster_with_nats()
spawn("x", BIN, *EXPORT)
time.sleep(3.3)
need(len(sequences("HEADROOM_EVENTS")) == 100, "not exported")
remake("HEADROOM_EVENTS")
if CONTROL: time.sleep(3)
for i in range(20): call("e1", "Release", id="r%d" % i), time.sleep(.02)
need(within(20, lambda: len(set(sequences("HEADROOM_EVENTS"))) == 120), "the export did not catch up")
got = sequences("HEADROOM_EVENTS")
finish(int(got != sorted(got)), "the stream has %d events: %s ... %s" % (len(got), got[:10], got[-22:-12]))
