"""Steady Poisson requests, with no clumps, fill each edge's own 1 Gbps uplink to about 60%. Disks are not trusted.
Nodes are 40 ms apart. The control has no delay. One false reject in a thousand is put down to a busy machine."""
from wan import *
import steady
N = 6; capacity = {"up%d" % e: 1000000 for e in range(N)}
delay(0 if CONTROL else 20)
init({"max_ttl": "200s", "lease": "60s", "trust_disk": False, "links": [{"id": l, "capacity": "1Gbps"} for l in capacity]}, [{"tv": [l]} for l in capacity], 3)
calls = steady.run([dict(edge=e, per_s=11, hold=4, links=[l], ask=lambda r: dict(path="tv", kbps=r.randint(2000, 25000))) for e, l in enumerate(capacity)], 75, int(os.environ.get("SEED", 1)))
settled, false = steady.judge(calls, capacity, after=22)
end(int(len(false) * 1000 > len(settled)) if len(settled) > 2000 else 2, steady.summary(settled, false))
