"""Each call opens at one gateway, is updated at the second, and ends at the first before that has read of the update. CONTROL=1 gives it two seconds to."""
import sys; sys.path.insert(0, "../shared/bugs/calls")
from rig import *
from proxy import *

os.environ["XDG_CACHE_HOME"] = DIR + "/cache"
up(3); gateway("g1"); gateway("g2")
p = Proxy("g1", "g2")
names = ["c%d" % n for n in range(20)]
for n, name in enumerate(names): p.granted("g1", aar(name, subscriber(host=n + 1), media(1, 80)))
time.sleep(2)
for name in names:
    p.granted("g2", aar(name, UPDATE, media(1, 160)))
    if not CONTROL: p.granted("g1", terminate(name))
time.sleep(2)
if CONTROL:
    for name in names: p.granted("g1", terminate(name))
time.sleep(3)
need(not booked(), "a call is still booked")
verdict(bool(p.aborted), "%d of %d calls that their peer had ended got an abort (g1: %s; g2: %s)" % (len(p.aborted), len(names), causes("g1"), causes("g2")))
