#!/usr/bin/env python3
"""A backup is refilled at 40 Mbit/s. As soon as status calls it caught up, the edge and its other backup are lost for good.
The copy must have every reservation, and every Release that was made during the refill."""
from line import *

edge, ids, new, sound = begin_refill(200000, 40)
released = ids[::2000]
need(all(out(r) == "ok" for r in edge.batch([{"release": {"id": id}} for id in released])), "a Release failed")
need(within(60, lambda: caught_up(edge, new)), "the backup never caught up")
lose_machine(edge)
restore_without(edge, sound)
wrong = set(edge.live()) ^ (set(ids) - set(released))
finish(int(bool(wrong)), "the backup that status called caught up was wrong about %d of %d reservations" % (len(wrong), len(ids)))
