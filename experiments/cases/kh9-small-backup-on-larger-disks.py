#!/usr/bin/env python3
"""Replaces known/kh9-small-backup.py, whose disks of 1 GiB no longer hold its 1,300,000 reservations. These have 3 GiB, and nothing else differs.
e1 has 300 MiB of memory and is a backup of e0, which loses its disk and fetches its log. e1 must not die of that. CONTROL=1 sets no limit."""
import sys; sys.path.insert(0, "../shared/bugs/known")
from rig import *

def small(m):
    if m.node in (("e1", "e2") if MODE == "both" else ("e1",)) and not CONTROL: m.wrap = ["prlimit", "--data=%d" % (int(os.environ.get("MIB", 300)) << 20)]
e0, e1, e2 = found(topology(["e0", "e1", "e2"], links={"core": "400Gbps"}), mib={e: 3072 for e in ("e0", "e1", "e2")}, prepare=small)
count = int(os.environ.get("COUNT", 1300000))
need(e0.load(count, prefix="x" * int(os.environ.get("PAD", 90))) == count, "e0 was not filled")
time.sleep(2)
need(e1.alive(), "e1 ended while it stored the copy")
say("the copy takes", sh("du -sm %s/data/log/backup-0" % e1.dir).split()[0], "MiB; lines of status on memory:", [l for l in cli("status").text.splitlines() if "emory" in l])
e0.power_off(); e0.new_disk(); e0.start()
deaths, began = 0, time.time()
while time.time() - began < 30 and not (e0.status().get("ready") and time.time() - began > 15):
    for e in (e1, e2):
        if not e.alive(): deaths += 1; e.start()
    time.sleep(.5)
fatal = [l for l in e1.log().splitlines() if l.startswith("fatal")]
finish(int(deaths > 0), "the backups died %d times in %d s %s; e0 is %s, with %s reservations" % (deaths, time.time() - began, fatal[:1],
       "ready" if e0.status().get("ready") else "not ready", e0.status().get("reservations")))
