"""One small batch of a tenant holds the edge's core for a tenth of a second or more, so two connections delay every other tenant by that much.

The edge has 16 paths of four links, one path over them all, and three classes, two of them with limits. The tenant "flood" has one reservation on all 64 links. It sends atomic batches of 128
Modify calls, 20 kB each, whose first seven options are above its limit. The tenant "quiet" meanwhile makes plain Reserve calls.
CONTROL=1 puts the flood's reservation on four links. CLASSES=8 gives the topology eight classes.
"""
import sys; sys.path.insert(0, "../shared/bugs/tenants")
from rig import *

links = ["link-%d" % i for i in range(64)]
classes = [{"id": "c0"}] + [{"id": "c%d" % i, "up_to": "%d%%" % (100 - 5 * i)} for i in range(1, int(os.environ.get("CLASSES", 3)))]
up(topology({l: 10**8 for l in links}, {"p%d" % i: links[4 * i:4 * i + 4] for i in range(16)} | {"all": links}, classes=classes, tenants=[{"id": "flood", "edge_limit": "1Gbps"}, {"id": "quiet"}]))
flood, quiet = token("flood", tenant="flood"), token("quiet", tenant="quiet")
must(insist(0, "Reserve", flood, id="x", links=links[:4] if CONTROL else links, kbps=10, ttl="600s", group="g"))
must(insist(0, "Reserve", quiet, id="first", path="p0", kbps=100, ttl="600s"))
ops = [{"modify": dict(id="x", options=[{"kbps": 2000000 + k} for k in range(7)] + [{"kbps": 5 + i % 2}])} for i in range(128)]
stop, batches, times = time.time() + 10, [], []

def send():
    while time.time() < stop: batches.append(call(0, "Batch", flood, atomic=True, operations=ops))

senders = [threading.Thread(target=send) for _ in range(2)]
for s in senders: s.start()
while time.time() < stop:
    began = time.time()
    if "code" in call(0, "Reserve", quiet, id="q%f" % began, path="p0", kbps=100, ttl="5s"): leave(2, "the quiet tenant's call failed")
    times.append(1000 * (time.time() - began))
    time.sleep(.01)
for s in senders: s.join()
times.sort()
median = times[len(times) // 2]
verdict(median > 25, "beside %d batches in 10 s, the quiet tenant's %d calls took %.1f ms at the median, and %.1f at most" % (len(batches), len(times), median, times[-1]))
