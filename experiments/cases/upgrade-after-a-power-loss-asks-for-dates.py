"""An edge of 0.7.0 loses only power, and its cluster is then stopped and upgraded. CONTROL=1 upgrades before the loss.
That release's program is $HEADROOM_f3e7481d, or is built from this checkout's history."""
import sys; sys.path.insert(0, "../shared/bugs/history")
import rig
from rig import *

old = os.environ.get("HEADROOM_f3e7481d")
if not old: sh("mkdir {0} && git archive f3e7481d | tar -x -C {0} && cd {0} && GOPROXY=off go build -o headroom ./cmd/headroom".format(DIR + "/old"))
new, rig.BIN = BIN, old or DIR + "/old/headroom"
init({"max_ttl": "60s", "trust_disk": False, "links": [{"id": "A", "capacity": "10Gbps"}]}, [{"p": ["A"]}] * 3)
def reserve(): return call(0, "Reserve", id=fresh(), path="p", kbps=1000, ttl="30s", wait="1s")
def admits(): return within(15, lambda: out(reserve()) == "ok")
def upgrade():
    for i in range(3): stop(i)
    rig.BIN = new
    for i in range(3): start(i)
    ready(0)

if not admits(): end(2, "the edge admits nothing")
if CONTROL: upgrade()
time.sleep(3); power_off(0); start(0)
if not admits(): end(2, "the edge admits nothing after the loss")
time.sleep(2); upgrade()
ok = admits()
end(0 if ok else 1, "admitted" if ok else "15 s after the upgrade, a new id on an empty link gets %s" % reserve())
