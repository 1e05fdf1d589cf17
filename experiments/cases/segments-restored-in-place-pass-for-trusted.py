"""A cut-off edge's segments are saved. It admits more and loses power, and a plain `cp` writes them back in place.
The start must fence the old quota. RECEIPT=0 leaves the file `synced` alone. CONTROL=1 puts nothing back."""
import sys; sys.path.insert(0, "../shared/bugs/hardware")
from rig import *

E = cluster(3, capacity="1000Mbps", loop={0: 64})
e = E[0]
first = e.fill("first", 10000, 1)
time.sleep(1)
partition([e], E)
e.batch([{"release": {"id": id}} for id in first[:50]])
time.sleep(1.2)
sh("cp -a %s/data/log/edge-0 %s/saved" % (e.dir, DIR))
later = e.fill("later", 10000, .5)
need(len(later) >= 40, "the cut-off edge admitted too little")
e.power_off()
if not CONTROL: sh("cp %s/saved/%s %s/data/log/edge-0/" % (DIR, "*" if setting("RECEIPT", 1) else "*.seg", e.dir))
heal()
e.start()
need(within(20, lambda: e.live() is not None), "it does not answer")
again = e.fill("again", 10000) + E[1].fill("other", 10000)
total = 10 * (len(first) - 50 + len(later) + len(again))
finish(int(total > 1000), "%d Mbps are acknowledged and unreleased on a link of 1000; the start says: %s" % (total, e.status()["verdict"]))
