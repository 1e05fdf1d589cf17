"""A fleet is declared put back, and `core-s1` is refounded. Its members then crash, while their edges still wait for other stewards.
`core-s1` must come back by itself. CONTROL=1 refounds the other stewards first."""
import sys; sys.path.insert(0, "../shared/bugs/history")
from rig import *
T = {"max_ttl": "1h", "trust_disk": True, "links": [{"id": l, "capacity": "1Gbps"} for l in ("L", "A0", "A1", "A2")]}
init(T, [{"a": ["A%d" % e, "L"]} for e in range(3)])
for i in range(3): power_off(i)
for i in range(3): sh("%s put-back --node-dir %s" % (BIN, folder(i))); start(i)
def stewards(): return json.loads(cli("status", "--json").stdout or "{}").get("stewards") or [{"leader": ""}]
time.sleep(3); must("refound", "core-s1", "--yes")
if CONTROL:
    for s in stewards()[1:]: must("refound", s["id"], "--yes")
    ready(0, 1, 2)
time.sleep(2)
for i in range(3): kill(i); start(i)
end(*((0, "core-s1 has a leader") if within(20, lambda: stewards()[0]["leader"]) else (1, "core-s1 must be refounded again: %s" % stewards()[0])))
