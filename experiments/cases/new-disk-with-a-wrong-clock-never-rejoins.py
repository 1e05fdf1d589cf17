"""One of three steward machines returns with an empty disk and a wall clock one second fast.
Another is killed 25 s later. The control's clock is right."""
from wan import *
OWN_CLOCK.add(3)
init({"max_ttl": "10s", "lease": "5s", "trust_disk": True, "links": [{"id": "core", "capacity": "10Gbps"}]}, [{"tv": ["core"]}] * 3, 3)
time.sleep(2); power_off(3); shutil.rmtree(data(3))
if not CONTROL: set_clock(3, float(os.environ.get("OFF", 1)))
start(3); time.sleep(25); print(cli("status").stdout)
ids = [(e, "s%d" % k) for e in range(3) for k in range(5)]
if any(out(call(e, "Reserve", id=id, path="tv", kbps=8000, ttl="10s", wait="2s")) != "ok" for e, id in ids): end(2, "a first Reserve failed")
kill(4)
for _ in range(22): time.sleep(1); [call(e, "Extend", id=id, ttl="10s") for e, id in ids]
lost = sum(out(call(e, "Get", id=id)) != "ok" for e, id in ids)
if any(PROCS[i].poll() is not None for i in (3, 5)): end(2, "a machine exited")
print(cli("status").stdout)
end(int(lost > 0), "%d of 15 sessions lapsed while two of three machines ran" % lost)
