"""An edge's disk has become slow, at FLUSH seconds a flush, but saves everything. The manual's way to replace it begins with a clean stop, and goes on
"only if it exited with 0". All other nodes run and have its log, so it must exit with 0 within 8 s. CONTROL=1 leaves the disk fast."""
import sys; sys.path.insert(0, "../shared/bugs/hardware")
from rig import *

es = cluster(3, capacity="1Gbps", loop={1: 200}, drive=True)
slow, going = es[1], True
need(all(e.reserve_all("%s-%d" % (e.name, i) for i in range(20)) and e.caught_up() for e in es), "the stage was not set")
def calls(e):
    for i in range(10**6):
        if not going: return
        e.call("Reserve", id="c%d" % i, path="p", kbps=100, ttl="5s"); time.sleep(.05)
for e in es: threading.Thread(target=calls, args=(e,), daemon=True).start()
if not CONTROL: slow.order(flush_time=setting("FLUSH", 6.0))
time.sleep(8)
began = time.time(); code = slow.stop(50); took = time.time() - began
going = False
need(all(e.status().get("ready") for e in es if e is not slow), "another edge does not run")
finish(int(code != 0 or took > 9), "it exited with %d after %.1f s: %s" % (code, took, slow.log().splitlines()[-1]))
