#!/usr/bin/env python3
"""A stream that is made anew gets only the last run's events, and `export --once` exits with 0 and tells of no gap. Takes 160 s.

WAY=name (default): the new stream of the same subject has another name.
WAY=upgrade: it has the same name, but the older runs were 0.7.0's (OLD=its binary). That takes 10 s.
CONTROL=1: the same name, and one release."""
from nats import *

way = "" if CONTROL else os.environ.get("WAY", "name")
cluster_with_nats()
first = os.environ["OLD"] if way == "upgrade" else BIN
need(spawn("x", first, *EXPORT, "--once").wait() == 0, "the first run failed")
if way != "upgrade": time.sleep(152)
call("e1", "Release", id="r0")
need(run(*EXPORT, "--once").returncode == 0 and len(sequences("HEADROOM_EVENTS")) == 101, "the second run failed")
name = "BILLING" if way == "name" else "HEADROOM_EVENTS"
remake(name)
last = run(*EXPORT, "--once")
kept, got = len(call("e1", "ListEvents", pageSize=1000)["events"]), sequences(name)
finish(int(len(got) < kept and last.returncode == 0 and "gap" not in last.text), "the stream has %d of the %d events that the edge keeps; exit %d" % (len(got), kept, last.returncode))
