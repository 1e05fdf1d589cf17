#!/usr/bin/env python3
"""Replaces known/kh7-refound-must-be-repeated.py, which proves nothing unless the command takes 8.2 to 9.5 s. This one hits the window by
freezing e1's disk, so that e1 has its order but cannot found anything, and kills it once e0 has the plan. It is stricter: `refound` must
exit with 0, and the steward must get a leader. CONTROL=1 leaves the crash out."""
import sys; sys.path.insert(0, "../shared/bugs/known")
from rig import *

ms = found(topology(["e%d" % i for i in range(5)]))
e0, e1 = ms[:2]
time.sleep(2)
place(1, *ms[2:])
for m in ms[2:]: m.power_off()
time.sleep(5)
leader = lambda: e0.stewards().get("core-s1", {}).get("leader")
result = []
t = threading.Thread(target=lambda: result.append(cli("refound", "core-s1", "--yes", "--edge", "e0", timeout=120)))
sh("fsfreeze -f " + e1.disk)
try:
    t.start()
    adopted = within(40, lambda: int(e0.status()["planVersion"]) > 1)
    if not CONTROL: e1.p.kill()
finally: sh("fsfreeze -u " + e1.disk)
need(adopted, "e0 did not adopt the refounding")
if not CONTROL: e1.kill(); e1.start()
t.join()
say(result[0].text.splitlines()[-4:])
led = within(25, leader, 1)
finish(int(not (result[0].ok and led)), "refound exited with %d, and the steward has %s" % (result[0].returncode, "a leader" if led else "no leader"))
