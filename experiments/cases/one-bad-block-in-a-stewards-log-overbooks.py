"""One member of three loses the last written block of its steward's log at a power loss. It takes that for a torn end, votes, and the link is granted twice.

CONTROL=1 damages nothing. CONTROL=2 zeroes one sector further up, which is noticed. SIZE is the bytes that are ruined (4096, or 512).
CLEAN=1 stops the member cleanly. MACHINES=0 has three edges host the steward.
"""
import glob
import sys; sys.path.insert(0, "../shared/bugs/hardware")
from rig import *

CAPACITY, RATE, SIZE = 1000000, 600000, setting("SIZE", 4096)
MACHINES = setting("MACHINES", 3)
nodes = cluster(3 + MACHINES, capacity="%dkbps" % CAPACITY, stewards=MACHINES)
edges, machines = nodes[:6], nodes[-3:]
time.sleep(3)
leader = json.loads(cli("status", "--json").stdout)["stewards"][0]["leader"]
a = next(m for m in machines if m.name == leader)
b, c = [m for m in machines if m is not a]
x = edges[0] if MACHINES else a
y = next(e for e in edges[1:] if e not in x.backups()) if MACHINES else c
def pieces(path):
    data = open(path, "rb").read()
    return [(struct.unpack_from("<Q", data, m.start() + 20)[0], path, m.start()) for m in re.finditer(re.escape(data[16:24]), data) if m.start() > 16]
def last(): return max(p for f in glob.glob(b.dir + "/data/log/replica-0/*.seg") for p in pieces(f))
n = 0
while not (last()[2] > 8192 and 300 < last()[2] % 4096 < 2200):  # Some history, so that the grant will lie in the last block and that is not the first.
    n += 1
    cli("link-down", "core"), cli("link-up", "core")
    need(n < 80, "the log does not grow")
time.sleep(.5)
for e in c, y: e.power_off()
time.sleep(.5)
need(x.reserve_all(["x"], 10, kbps=RATE), "the first edge was refused")
first = ["x"]
time.sleep(.2)
if setting("CLEAN", 0): b.stop()
for e in nodes:
    if e not in (c, y): e.p.send_signal(signal.SIGSTOP)
for e in nodes: e.power_off()
say("%s and %s lost power, %s admitted %d kbps, and the others lost power" % (c.name, y.name, x.name, len(first) * RATE))

if not CONTROL:
    _, path, at = last()
    size, at = (512, at - 1024) if os.environ.get("CONTROL") == "2" else (SIZE, at)
    with open(path, "r+b") as f: f.seek(at // size * size), f.write(bytes(size))
    say("%s lost %d bytes at %d, of which about %d were in use" % (b.name, size, at // size * size, at % size))
for e in b, c, y: e.start()
second = y.fill("y", RATE, 3) if y.ready(15) else []
say("%s admitted %d kbps; %s called its log damaged: %s" % (y.name, len(second) * RATE, b.name, "damaged" in b.log()))
for e in nodes:
    if e not in (b, c, y): e.start()
x.ready(8)
say("listed:", {e.name: len(e.live() or []) for e in (x, y)}, [p["text"] for p in json.loads(cli("status", "--json").stdout)["problems"]])
held = (len(first) + len(second)) * RATE
finish(int(held > CAPACITY), "%d kbps are admitted and unreleased on a link of %d" % (held, CAPACITY))
