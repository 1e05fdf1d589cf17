"""'link-down' aborts no Rx call of an edge whose process is dead, although its protection has no room for them.

Ten calls of 9 Mbps at e3 lie on a link whose protection has 5 Mbps. e3's process is killed, and the link is declared down. CONTROL=1: e3 runs."""
import sys
sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/bugs/calls")
from rig import *
from proxy import *
os.environ["XDG_CACHE_HOME"] = DIR + "/cache"

up(4, links={"inward": "100Mbps", "outward": "100Mbps", "spare": "5Mbps"}, paths="{up: [inward], down: {links: [outward], protect: [spare]}}")
gateway("g1")
p = Proxy("g1")
for i in range(10): p.granted("g1", aar("call-%d" % i, INITIAL, subscriber("e3"), media(1, 9000)))
if not CONTROL: kill("e3")
time.sleep(3)
order("link-down", "outward", "--edge", "e0")
within(30, lambda: len(p.aborted) == 10)
verdict(len(p.aborted) < 10, "%d of 10 calls on a link that is down, with no room on another route, were aborted within 30 s" % len(p.aborted))
