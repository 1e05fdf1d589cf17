#!/usr/bin/env python3
"""Only a dark backup has 30 admits. The operator runs `fence end --keep-restored` while the replacement waits for it, which must
neither free their bandwidth nor cost the copy. After a later power loss, the same command must leave the lost disk's fence alone."""
from dates import made_now
from steps import *

E = edges(6)
found(HEAD, CORE, E)
other = bystander(E, "e0")
dark, ids = lose_with_its_best_copy_dark("e0", lambda: book("e0", 30))
start("e0")
expect_waiting("e0", dark, ids[0])
power_cycle("e0")
time.sleep(9)  # The steward now counts e0 as silent.
cli("fence", "end", "e0", "--keep-restored", "--yes")
expect_waiting("e0", dark, ids[0])
theirs = fill(other, 10000, path="p", patience=3)
expect(len(ids + theirs) <= 100, "%d Mbps are admitted on a link of 1000" % (10 * len(ids + theirs)))
for id in theirs: call(other, "Release", id=id)

start(dark)
ready("e0")
expect(len(listed("e0", ids)) == 30, "the dark backup's copy was not restored")
ids += book("e0", 5, madeAt=made_now())
power_cycle("e0")
ready("e0")
fences = [f["name"] for f in edge("e0")["fences"]]
need(len(fences) == 2, "there are not two fences")
must("fence", "end", "e0", "--keep-restored", "--yes")
expect([f["name"] for f in edge("e0")["fences"]] == fences[:1], "the command did not end just the later fence")
kept = len(listed("e0", ids))
finish(int(kept < 35), "%d of 35 reservations are live, and the lost disk's fence stands" % kept)
