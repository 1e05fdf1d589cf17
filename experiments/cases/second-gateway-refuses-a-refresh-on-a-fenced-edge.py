"""On a fenced edge, a refresh that repeats a call's media comes to the second gateway. CONTROL=1 sends it to the first."""
import sys; sys.path.insert(0, "../shared/bugs/calls")
from rig import *
from proxy import *

os.environ["XDG_CACHE_HOME"] = DIR + "/cache"
up(4); gateway("g1"); gateway("g2")
p = Proxy("g1", "g2")
p.granted("g1", aar("c", subscriber(), media(1, 80000))); time.sleep(2)
kill("e1"); wipe("e1"); edge("e1")
need(within(30, lambda: ready("e1")), "the edge did not start"); time.sleep(8)
r = p.ask("g1" if CONTROL else "g2", aar("c", UPDATE, media(1, 80000)))
verdict(r.code != 2001, "the refresh got %s %s" % (r.code, r.why))
