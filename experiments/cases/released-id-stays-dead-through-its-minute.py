#!/usr/bin/env python3
"""A released id stays dead for a minute, and an old or empty disk never costs a right answer.
A cut-off edge confirms two Releases and then loses its disk. One id was admitted before the cut, and one during it.
Both Reserves are then repeated, as delayed copies would be. CONTROL=1 leaves out the cut, so the backups have the releases.
The repeats go on through the whole minute, and only then must a new id be admitted."""
import sys; sys.path.insert(0, "../shared/bugs/record")
from rig import *

init({"max_ttl": "1h", "links": [{"id": "core", "capacity": "10Gbps"}]}, [{"p": ["core"]}] * 3)
def reserve(id): return call(0, "Reserve", id=id, path="p", kbps=2000, ttl="600s", wait="2s")
if out(reserve("early")) != "ok": end(2, "the first Reserve failed")
time.sleep(1.5)
if not CONTROL: cut("cut", 0)
if [out(reserve("late")), out(call(0, "Release", id="early")), out(call(0, "Release", id="late"))] != ["ok"] * 3: end(2, "a call failed before the loss")
released = time.time()
time.sleep(5)  # By now the kernel has given up on what the edge sent into the cut.
kill(0); reboot(0); shutil.rmtree(data(0)); heal("cut"); start(0)
if not ready(0): end(2, "the edge did not come back")
if time.time() - released > 45: end(2, "the dead minute had nearly passed")
while time.time() - released < 58:
    for id in ("early", "late"):
        if "admitted" in reserve(id): end(1, "%.0f s after its confirmed Release, a repeat of the Reserve of %s is admitted" % (time.time() - released, id))
    time.sleep(.2)
if not within(15, lambda: out(reserve(fresh())) == "ok"): end(2, "the edge admits nothing")
end(0, "no repeat was admitted in the dead minute, and a new id was %.0f s after the Releases" % (time.time() - released))
