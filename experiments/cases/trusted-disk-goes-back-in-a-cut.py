#!/usr/bin/env python3
"""A cut-off edge admits from its slack, and its trusted disk is then put back in place, so that `trust_disk: true` was a false word.
Each admit should be live, or give data_loss and keep its bandwidth. This is a known issue. CONTROL=1 leaves out the cut, and holds."""
import sys; sys.path.insert(0, "../shared/bugs/known")
from rig import *

e0, e1, e2 = found(topology(["e0", "e1", "e2"], head={"trust_disk": True}), mib={"e0": 32})
released = e0.fill(100, quiet=10)
need(len(released) == 10, "e0 did not get 100 Mbps")
time.sleep(2)
if not CONTROL: place(1, e0)
for id in released: e0.call("Release", id=id)  # A cut-off edge cannot return what this frees.
snapshot = e0.snapshot()
ids = e0.fill(100)
need(len(ids) == 10, "e0 had too little slack")
time.sleep(5)  # The kernel gives up on what the edge sent into the cut.
e0.power_off()
e0.put_back(snapshot)
place(0, e0)
need(e0.start().ready(), "e0 did not come back")
denied = sum(out(e0.call("Get", id=id)) == "not_found" for id in ids)
total = 10 * len(ids + e1.fill(quiet=4) + e0.fill(quiet=2))
finish(int(denied > 0 or total > 1000), "%d of 10 acknowledged admits give not_found, and %d Mbps are admitted and unreleased on a link of 1000" % (denied, total))
