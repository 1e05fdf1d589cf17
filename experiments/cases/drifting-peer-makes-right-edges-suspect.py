"""One steward machine's wall clock is 0.24 s fast and gains 2 ms a second. All nodes run, 40 ms apart. The control's clock is right."""
from wan import *
import collections
env = os.environ.get
OWN_CLOCK.add(5); delay(float(env("MS", 20)), float(env("JITTER", 0)))
init({"max_ttl": "60s", "lease": "30s", "trust_disk": True, "links": [{"id": "core", "capacity": "10Gbps"}]}, [{"tv": ["core"]}] * 3, 3)
if any(out(call(e, "Reserve", id="a", path="tv", kbps=8000, ttl="30s", wait="2s")) != "ok" for e in range(3)): end(2, "a first Reserve failed")
time.sleep(3); began, seen = time.time(), collections.Counter()
while (t := time.time() - began) < 45:
    if not CONTROL: set_clock(5, float(env("OFF", .24)) + t * float(env("PPM", 2000)) / 1e6)
    seen.update((NODES[e], out(call(e, "Extend", id="a", ttl="30s"))) for e in range(3)); time.sleep(.01)
suspect = sum(n for (_, o), n in seen.items() if o == "CLOCK_SUSPECT")
end(int(suspect > 0), "%d renewals got CLOCK_SUSPECT at edges with right clocks: %s" % (suspect, dict(seen)))
