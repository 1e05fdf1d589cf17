#!/usr/bin/env python3
"""A link is lowered under its reservations, their edge loses power, and the steward is refounded, so that `fence end` cannot be
carried out. The command must fail, status must say what to do, and doing that must let every remaining session renew."""
from steps import *

E, M = edges(3), {"s0": "r0", "s1": "r1", "s2": "r2"}
found(HEAD, CORE, E, M)
ids = book("e0", 60)
must("apply", topology(HEAD, "[{id: core, capacity: 500Mbps}]", E, M), "--yes")
time.sleep(1)
power_off("e0", "s1", "s2")
reissue("s1", "s2")
start("e0", "s1", "s2")
time.sleep(3)
must("refound", "core-s1", "--yes")
ready("e0")
time.sleep(2)
expect(cli("fence", "end", "e0", "--keep-restored", "--yes").code == 1, "the command did not fail")
expect(len(live("e0")) == 60, "the command dropped reservations")
advice = [p for p in problems("e1") if "fences" in p and "e0" in p and "release" in p]
expect(advice, "status names no way out: %s" % problems("e1"))
expect("100Mbps" in must("link", "core"), "'headroom link' does not say how much to release")

for id in ids[50:]: call("e0", "Release", id=id)
expect(within(15, lambda: not edge("e0")["fences"]), "the fence stands, although what e0 lists now fits")
count = renewed("e0", ids[:50])
finish(int(count < 50), "after the advised releases the fence has ended, and %d of 50 sessions renew" % count)
