#!/usr/bin/env python3
"""Only a dark backup has the extensions of 50 reservations. The replacement waits past their old expiry, and loses power meanwhile.
Once the backup is back, each must be live until its extended expiry."""
from steps import *

found(HEAD, CORE, edges(6), MACHINES)
ids = book("e0", 50, ttl="15s")
old_expiry = time.time() + 15
dark, promised = lose_with_its_best_copy_dark("e0", lambda: {id: call("e0", "Extend", id=id, ttl="3600s")["admitted"]["expiresAt"] for id in ids})
start("e0")
time.sleep(max(0, old_expiry + 1 - time.time()))
expect_waiting("e0", dark, ids[0])
power_cycle("e0")
expect_waiting("e0", dark, ids[0])
start(dark)
ready("e0")
kept = sum(r["expiresAt"] == promised[r["id"]] for r in live("e0"))
finish(int(kept < 50), "%d of 50 reservations have their extended expiry" % kept)
