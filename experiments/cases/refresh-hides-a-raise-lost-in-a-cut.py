"""An edge that is cut from its backups loses twenty calls' raises with its disk. As soon as it is back, each call gets an update that names only its audio.
Each call must then hold 2,064 kbps or be aborted.
CONTROL=1: the updates come 12 s later. VIA=g2: they go to the other gateway. BARE=1: they name no media.
BLIND=1: g2 never sees the raises. UPDATES=N: each call gets N. RESTART=1: g1 is killed and started while the edge is away."""
import sys
sys.path.insert(0, "../shared/bugs/calls")
from rig import *
from proxy import *

up(links={"inward": "10Gbps", "outward": "10Gbps"})
gateway("g1"), gateway("g2")
p, via = Proxy("g1", "g2"), os.environ.get("VIA", "g1")
names = ["call-%d" % i for i in range(20)]
for name in names: p.granted("g1", aar(name, INITIAL, subscriber(), media(1, 64)))
time.sleep(2)
cut("e1", ["e0", "e2"] + ["g2"] * ("BLIND" in os.environ))
for name in names: p.granted("g1", aar(name, UPDATE, media(2, 2000)))
time.sleep(float(os.environ.get("LINGER", 0)))
kill("e1"), wipe("e1")
time.sleep(6)
if "RESTART" in os.environ: kill("g1"), gateway("g1", but=None), p.connect("g1")
heal()
time.sleep(2)
edge("e1")
need(within(40, lambda: ready("e1"), .02), "the edge did not come back")
restored = booked()
lost = [n for n in names if restored.get(n, 0) < 2064]
need(lost, "no raise was lost")
if CONTROL: time.sleep(12)
answers = []
for name in lost:
    for i in range(int(os.environ.get("UPDATES", 1))):
        if name not in p.aborted: answers.append(p.send(via, aar(name, UPDATE, b"" if os.environ.get("BARE") else media(1, 64 + i))))
    time.sleep(.02)
codes = [r.wait().code for r in answers]
need(CONTROL or codes, "every call was aborted before its update")


def uncovered():
    now = booked()
    return [now.get(n, 0) for n in names if n not in p.aborted and now.get(n, 0) < 2064]


within(40, lambda: not uncovered(), .5)
short = uncovered()
verdict(short, "%d raises were lost; updates got %s; %d calls were aborted (g1: %s; g2: %s), and %d go on with %s kbps"
        % (len(lost), {c: codes.count(c) for c in codes}, len(p.aborted), causes("g1"), causes("g2"), len(short), sorted(set(short))))
