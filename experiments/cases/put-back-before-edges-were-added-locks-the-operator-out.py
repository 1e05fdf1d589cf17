"""A fleet with steward machines is put back, by the runbook, to before two edges were added. `refound core-s1` must work.
CONTROL=1 leaves the two later edges off until then."""
import sys; sys.path.insert(0, "../shared/bugs/history")
from rig import *
T = {"max_ttl": "1h", "trust_disk": True, "links": [{"id": "L", "capacity": "1Gbps"}]}
init(T, [{"p": ["L"]}] * 3, 3)
for i in range(6): pause(i)
sh("cp -a %s/c/nodes /run/snapshot" % DIR)
for i in range(6): resume(i)
for i in (6, 7):
    NODES.append("x%d" % i); T["edges"].append(dict(id=NODES[i], region="r0", peer="127.0.0.1:%d" % (7100 + i), api="127.0.0.1:%d" % (7200 + i), paths={"p": ["L"]}))
must("apply", save(T), "--yes"); start(6); start(7)
if not ready(6, 7): end(2, "the new edges did not start")
for i in range(8): power_off(i)
for i in range(6): sh("rm -r {0} && cp -a /run/snapshot/{1} {0}".format(folder(i), NODES[i]))
for i in range(8): sh("%s put-back --node-dir %s" % (BIN, folder(i)))
for i in range(6 if CONTROL else 8): start(i)
time.sleep(4)
p = cli("refound", "core-s1", "--yes", timeout=90)
if p.returncode == 0: end(0, "it was refounded")
end(1 if "yet to hear that its plan" in p.stderr else 2, p.stderr[-400:])
