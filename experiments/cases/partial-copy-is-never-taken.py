#!/usr/bin/env python3
"""An edge releases 100 reservations while one backup is part refilled and the other is stopped, and its machine is lost. The replacement
must wait for the whole copy, whatever `fence end --keep-restored` says, and then have every other reservation behind a fence.
No whole copy has the Releases, so they are the tail: all must be undone together, visibly, and work when they are repeated."""
from line import *

edge, ids, new, whole = begin_refill(150000, 10)
whole.kill()
released = ids[::1500]
release = lambda: all(out(r) == "ok" for r in edge.batch([{"release": {"id": id}} for id in released]))
need(release(), "a Release failed")
time.sleep(.3)
need(not caught_up(edge, new), "the refill was over too soon")
lose_machine(edge)
replace(edge)
if not waits_for(edge, whole): finish(1, "the edge does not wait for the only whole copy")
cli("fence", "end", edge.name, "--keep-restored", "--yes")
answer = out(edge.call("Get", id=ids[1]))
if answer != "unavailable": finish(1, "without a whole copy, Get gives " + answer)

whole.start()
need(edge.ready(60), "the edge did not come back")
back = edge.live()
if set(back) != set(ids): finish(1, "the edge has %d reservations, and the whole copy had %d" % (len(back), len(ids)))
if edge.status()["shares"][0]["fencedKbps"] < 1000 * (len(ids) - len(released)): finish(1, "the old quota is not fenced")
if "incarnation" not in edge.call("Get", id=released[0])["reservation"]: finish(1, "callers cannot tell that the tail is lost")
release()
left = set(edge.live())
finish(int(left != set(ids) - set(released)), "the whole copy was restored, and the repeated Releases left %d reservations" % len(left))
