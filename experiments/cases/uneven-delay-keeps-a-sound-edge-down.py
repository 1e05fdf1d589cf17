"""An edge reboots with its wall clock 45 ms slow, which is allowed. Its round trip is 160 ms, which is allowed too:
155 ms out and 5 ms back, as behind a queue. The control has 80 ms each way."""
from wan import *
OWN_CLOCK.add(0)
init({"max_ttl": "60s", "lease": "30s", "trust_disk": True, "links": [{"id": "core", "capacity": "10Gbps"}]}, [{"tv": ["core"]}] * 3, 3)
stop(0); reboot(0); set_clock(0, -.045)
delay(80 if CONTROL else 155, 0, [(0, b) for b in others([0])]); delay(80 if CONTROL else 5, 0, [(b, 0) for b in others([0])])
start(0); served = ready(0, seconds=30)
if PROCS[0].poll() is not None: end(2, "the edge exited")
end(int(not served), "it serves" if served else "after 30 s: %s" % call(0, "Get", id="x"))
