#!/usr/bin/env python3
"""A follower lists an edge and then applies its events, while a link is renamed, and while `fence end` confirms reservations that
did not fit beside their fence. Each time its copy must equal a fresh list, unless its cursor tells it to list again."""
from steps import *


def expect_followed(*command):
    page = call("e0", "List")
    copy = {r["id"]: r for r in page["reservations"]}
    must(*command)
    time.sleep(3)
    news = call("e0", "ListEvents", after=page["eventCursor"], pageSize=1000)
    if out(news) == "out_of_range": return
    copy.update((e["reservation"]["id"], e["reservation"]) for e in news["events"])
    stale = {field for r in live("e0") for field in r if copy[r["id"]][field] != r[field]}
    expect(not stale, "after %s, the follower's copy is wrong in %s" % (command[0], stale))


found(HEAD, CORE, edges(3))
book("e0", 80)
renamed = {e: (region, "{p: [trunk]}") for e, (region, _) in edges(3).items()}
expect_followed("apply", topology(HEAD, "[{id: trunk, was: core, capacity: 1Gbps}]", renamed))
power_cycle("e0")
ready("e0")
need(len(live("e0")) == 80 and confirmed_mbps("e0") == 0, "the reservations are not unconfirmed")
expect_followed("fence", "end", "e0", "--keep-restored", "--yes")
finish(0, "the follower's copy stayed right")
