"""A half that was left behind has 20 admits that the backups lack. The leader gets a new disk, and hears of that half's log.
The half's process then crashes, and is back a second later. The break must take its log.
CONTROL=1: the half does not crash."""
import sys
sys.path.insert(0, "../shared/bugs/new/twins")
from rig import *

init(network(machines=3))
was = need(leader(PAIR), "nobody leads"); other = next(h for h in PAIR if h != was)
place(PAIR, id="early", path="p", kbps=1000, ttl="600s"); time.sleep(1)
kill("b", "c")
ids = ["call-%d" % i for i in range(20)]
for i in ids: place([was], id=i, path="p", kbps=5000, ttl="600s")
need(paired(PAIR), "the halves are not paired")
stop(other); time.sleep(1)
kill(was); start(other); new_disk(was); start(was); time.sleep(3)
if not CONTROL: kill(other)
start("b", "c"); time.sleep(1)
if not CONTROL: start(other)
need(within(30, lambda: "reservation" in either(PAIR, "Get", id="early")), "the edge did not resume")
within(10, lambda: paired(PAIR))
got = [outcome(either(PAIR, "Get", id=i)) for i in ids]
need(set(got) <= {"ok", "data_loss", "not_found"}, "a read was not decided")
end(0 if set(got) == {"ok"} else 1, "of 20 admits that the restarted half had on its disk: %s" % {o: got.count(o) for o in set(got)})
