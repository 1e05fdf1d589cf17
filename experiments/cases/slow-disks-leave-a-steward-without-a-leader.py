"""All three members run and save, but a flush takes FLUSH seconds on each (or with WHO=followers, on those). A token is added every 15 s.

It counts the time without a leader. CONTROL=1 leaves the disks quick.
"""
import sys; sys.path.insert(0, "../shared/bugs/hardware")
from rig import *

nodes = cluster(3, capacity="10Gbps", stewards=3, loop={n: 100 for n in (3, 4, 5)}, drive=True)
def leader(): return json.loads(cli("status", "--json").stdout)["stewards"][0]["leader"]
need(cli("token", "add", "first", "--role", "read").returncode == 0, "no token")
time.sleep(2)
first = leader()
for m in nodes[3:]:
    if not CONTROL and (m.name != first or setting("WHO", "all") == "all"): m.order(flush_time=setting("FLUSH", 1.1))
def changes():
    for n in range(3): say("token add exits with", cli("token", "add", "t%d" % n, "--role", "read").returncode), time.sleep(15)
threading.Thread(target=changes, daemon=True).start()
end, without, was = time.time() + 50, 0, first
while (t := time.time()) < end:
    now = leader()
    time.sleep(.2)
    if not now: without += time.time() - t
    if now != was: say("leader:", (was := now) or "none")
finish(int(without > 10), "no leader for %.0f of 50 s" % without)
