#!/usr/bin/env python3
"""Only a dark backup has 600 Mbps of admits, and an `apply` removes it. The operator gives it up, callers release half of the ids,
and `fence end` lets another edge book the room. The backup returns after the ids' dead minute. None of the reservations may
come back, then or when the edge loses its power, or its disk while that backup is the only one that answers."""
from steps import *

E = edges(7)
found(HEAD, CORE, E, MACHINES)
other = bystander(E, "e0")


def admit_in_a_new_run():
    stop("e0")
    start("e0")
    ready("e0")
    return book("e0", 60)


def expect_none(after):
    ready("e0")
    time.sleep(5)
    back = listed("e0", ids)
    expect(not back and not renewed("e0", ids), "after %s, %d of 60 ended reservations are live again" % (after, len(back)))


dark, ids = lose_with_its_best_copy_dark("e0", admit_in_a_new_run)
without = lambda names: {n: v for n, v in names.items() if n != dark}
must("apply", topology(HEAD, CORE, without(E), without(MACHINES)), "--yes")
start("e0")
expect_waiting("e0", dark, ids[0])
expect(dark in must("attest", "e0", "--yes"), "attest does not name the backup that it gives up")
ready("e0")
need(all(out(call("e0", "Release", id=id)) == "ok" for id in ids[:30]), "a Release failed")
must("fence", "end", "e0", "--yes")
book(other, 70)
time.sleep(65)
power_cycle("e0")
ready("e0")

start(dark)
expect_none("the backup's return")
power_cycle("e0")
expect_none("a power loss")
current = backups("e0")
lose_machine("e0")
cut(["e0"], current)
start("e0")
time.sleep(3)
heal()
expect_none("a second lost disk")
finish(0, "none of 60 ended reservations came back")
