#!/usr/bin/env python3
"""e0 holds 900 Mbps for an hour, and max_ttl is lowered to 3 s. Two of three machines are lost, the steward is refounded, and the
fences are ended. e0 is then cut off for longer than the new max_ttl and lease. Its bandwidth must not be granted again."""
from steps import *

E = edges(3)
found("max_ttl: 4h", CORE, E)
book("e0", 90)
must("apply", topology("max_ttl: 3s\nlease: 2s", CORE, E), "--yes")
await_copies("e0", "e1")
for e in ("e0", "e2"): lose_machine(e)
start("e0", "e2")
time.sleep(3)
must("refound", "core-s1", "--yes")
ready(*E)
must("fence", "end", "all", "--keep-restored", "--yes")
need(within(5, lambda: confirmed_mbps("e0") == 900), "e0 did not keep its reservations")
cut(["e0"])
time.sleep(8)
new = fill("e1", 25000, 38, ttl="3s", patience=1, path="p")
need(new, "e1 admits nothing")
total = confirmed_mbps("e1") + 900
finish(int(total > 1000), "%d Mbps are live on a link of 1000" % total)
