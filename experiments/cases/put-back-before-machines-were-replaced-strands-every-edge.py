"""A fleet is put back, by the runbook, to before its steward machines were replaced. Its edges must serve after `refound`.
CONTROL=1 keeps the machines."""
import sys; sys.path.insert(0, "../shared/bugs/history")
from rig import *
T = {"max_ttl": "1h", "trust_disk": True, "links": [{"id": "L", "capacity": "1Gbps"}]}
init(T, [{"p": ["L"]}] * 3, 3)
for i in range(6): pause(i)
sh("cp -a %s/c/nodes /run/snapshot" % DIR)
for i in range(6): resume(i)
if not CONTROL:
    NODES.extend("n%d" % k for k in range(3))
    T["stewards"] = [dict(id=NODES[i], region="r%d" % (i % 3), peer="127.0.0.1:%d" % (7100 + i), api="127.0.0.1:%d" % (7200 + i)) for i in (6, 7, 8)]
    must("apply", save(T), "--yes"); [start(i) for i in (6, 7, 8)]; ready(6, 7, 8); [must("retire", NODES[i]) for i in (3, 4, 5)]
every = range(len(NODES))
for i in every: power_off(i)
for i in range(6): sh("rm -r {0} && cp -a /run/snapshot/{1} {0}".format(folder(i), NODES[i]))
for i in every: sh("%s put-back --node-dir %s" % (BIN, folder(i))); start(i)
time.sleep(4); must("refound", "core-s1", "--yes")
end(*((0, "the edges are back") if ready(0, 1, 2, seconds=45) else (1, "the edges still wait for " + edge(0).get("waiting", "?"))))
