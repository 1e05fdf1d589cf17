#!/usr/bin/env python3
"""Only a dark backup has 800 Mbps of a lost machine's admits. `fence end` frees them, and another edge books the room. The
replacement then waits for that backup, and takes its copy. None of the ended reservations may be listed, renewed or repeated."""
from steps import *

E = edges(6)
found(HEAD + "\ntrust_disk: true", CORE, E)
other = bystander(E, "e0")
dark, ids = lose_with_its_best_copy_dark("e0", lambda: book("e0", 80))
must("fence", "end", "e0", "--yes")
book(other, 80)
start("e0")
expect_waiting("e0", dark, ids[0])
start(dark)
expect(not within(6, lambda: live("e0"), .005), "an ended reservation was listed")
ready("e0")
need("the copy of " + dark in log("e0"), "e0 did not take the dark backup's copy")
back = len(live("e0")) + renewed("e0", ids)
repeats = sum("admitted" in call("e0", "Reserve", id=id, path="p", kbps=10000, ttl="3600s") for id in ids)
finish(int(back + repeats > 0), "of 80 ended reservations, %d are live again, and %d repeats were admitted" % (back, repeats))
