#!/usr/bin/env python3
"""Three edges on equal disks, each of which also holds the copies of the other two logs, as in any real cluster. About 40 s.

Each edge admits N reservations and renews them ROUNDS times, with no refusal. After a rest e0 admits 100 more, and 5 s later loses its
disk. Both backups run and are reachable, so those must be restored. CONTROL=1 has disks of four times the size.
RELEASE=1 REST=80 releases all of them first, to show that the copies do not recover.
"""
import sys; sys.path.insert(0, "../shared/bugs/backups")
from rig import *
import multiprocessing
MIB, N, ROUNDS, REST = (int(os.environ.get(k, v)) for k, v in (("MIB", 32), ("N", 16000), ("ROUNDS", 20), ("REST", 5)))
if CONTROL: MIB *= 4
edges = cluster(3, loop={0: MIB, 1: MIB, 2: MIB}); e = edges[0]
ids = [str(i).zfill(36) for i in range(N)]
def do(e, op, **t): return sum(out(r) == "ok" for i in range(0, N, 500) for r in e.batch([{op: {"id": id, **t}} for id in ids[i:i + 500]]))
def caller(n):
    if not edges[n].reserve_all(ids, seconds=10, kbps=1): return False
    ok = all(do(edges[n], "extend", ttl="3600s") == N for _ in range(ROUNDS))
    if os.environ.get("RELEASE"): do(edges[n], "release")
    return ok
with multiprocessing.get_context("fork").Pool(3) as pool: ok = pool.map(caller, range(3), 1)
need(all(ok), "calls were refused")
end = time.time() + REST
while time.time() < end:
    for x in edges: x.call("Reserve", id="t%f" % time.time(), path="p", kbps=1, ttl="600s")
    time.sleep(.2)
late = ["late-%d" % i for i in range(100)]
need(e.reserve_all(late, seconds=3), "no more were admitted")
time.sleep(5)
say("caught up:", [[b["caughtUp"] for b in x.status()["backups"]] for x in edges], "live:", e.status()["reservations"])
say(sh("cd %s/data/log; du -sk *; df -k --output=avail ." % edges[1].dir).split())
say("status:", cli("status").stdout[-700:])
e.kill(); e.reboot(); sh("umount " + e.disk); e.loop_disk(MIB * 4); e.new_folder(); e.start()
need(e.ready(30), "e0 did not start"); time.sleep(2)
back = sum("reservation" in e.call("Get", id=id) for id in late)
finish(int(back < 100), "%d of 100 admits were restored, and %d reservations in all" % (back, e.status()["reservations"]))
