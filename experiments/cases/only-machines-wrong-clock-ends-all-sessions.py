"""The only steward machine reboots with its wall clock one second fast. Nothing else is wrong. The control's clock is right."""
from wan import *
import collections
OWN_CLOCK.add(3)
init({"max_ttl": "10s", "lease": "5s", "trust_disk": True, "links": [{"id": "core", "capacity": "10Gbps"}]}, [{"tv": ["core"]}] * 3, 1)
ids = [(e, "s%d" % k) for e in range(3) for k in range(5)]
if any(out(call(e, "Reserve", id=id, path="tv", kbps=8000, ttl="10s", wait="2s")) != "ok" for e, id in ids): end(2, "a first Reserve failed")
stop(3); reboot(3)
if not CONTROL: set_clock(3, float(os.environ.get("OFF", 1)))
start(3); seen = collections.Counter()
for _ in range(30):
    time.sleep(1); seen.update(out(call(e, "Extend", id=id, ttl="10s")) for e, id in ids)
lost = sum(out(call(e, "Get", id=id)) != "ok" for e, id in ids)
if PROCS[3].poll() is not None: end(2, "the machine exited")
print(cli("status").stdout)
end(int(lost > 0), "%d of 15 sessions lapsed at edges with right clocks. Renewals: %s. A new Reserve: %s" % (lost, dict(seen), out(call(0, "Reserve", id="n", path="tv", kbps=8000, ttl="1s"))))
