"""Steady Poisson requests of 2 to 25 Mbps ask a link that is not thin (1.2 Gbps for each of six edges) for more than it has.
Nodes are 40 ms apart. The control has no delay."""
from wan import *
import steady
env = os.environ.get; N, CAPACITY, HOLD = 6, 7200000, float(env("HOLD", 4))
delay(0 if CONTROL else float(env("MS", 20)))
init({"max_ttl": "200s", "lease": "60s", "trust_disk": True, "links": [{"id": "core", "capacity": "%dkbps" % CAPACITY}]}, [{"tv": ["core"]}] * N, 3)
calls = steady.run([dict(edge=e, per_s=float(env("DEMAND", 1.2)) * CAPACITY / 13500 / HOLD / N, hold=HOLD, links=["core"], ask=lambda r: dict(path="tv", kbps=r.randint(2000, 25000))) for e in range(N)], 75, int(env("SEED", 1)))
settled, false = steady.judge(calls, {"core": CAPACITY}, after=22)
end(int(len(false) > 0) if len(settled) > 2000 else 2, steady.summary(settled, false))
