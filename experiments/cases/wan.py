"""The rig of bugs/history, with a delaying proxy before each peer port and, for the nodes in OWN_CLOCK, clocks of their own. Also needs go and gcc."""
import os, sys
sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, "../shared/bugs/history")
import rig
from rig import *
import mmap

OWN_CLOCK, RELAY = set(), []
with open(DIR + "/lines", "w+b") as f: f.truncate(120000); LINES = mmap.mmap(f.fileno(), 0)


def delay(ms, jitter=0, pairs=None, kbps=0):
    """Sets the one-way delay from a to b for each (a, b), or between all nodes."""
    for a, b in pairs or [(a, b) for a in range(100) for b in range(100) if a != b]:
        struct.pack_into("<III", LINES, 12 * (a * 100 + b), int(ms * 1000), int(jitter * 1000), kbps)


def set_clock(i, wall=0, stopwatch=0):
    fd = os.open("%s/clock%d" % (DIR, i), os.O_WRONLY | os.O_CREAT)
    os.write(fd, struct.pack("qq", int(wall * 1e9), int(stopwatch * 1e9))); os.close(fd)


def start(i):
    if not RELAY:
        sh("CGO_ENABLED=0 go build -o %s/relay %s/relay.go" % (DIR, HERE))
        if OWN_CLOCK: sh("gcc -O2 -o %s/ownclock ../shared/bugs/hardware/ownclock.c" % DIR)
        RELAY.append(subprocess.Popen([DIR + "/relay", DIR + "/lines", str(len(NODES))], stdout=subprocess.PIPE, env=dict(os.environ, GOMAXPROCS="1")))
        if not RELAY[0].stdout.readline(): end(2, "the relay did not start")
    clock = "%s/clock%d" % (DIR, i)
    if i in OWN_CLOCK and not os.path.exists(clock): set_clock(i)
    PROCS[i] = subprocess.Popen([DIR + "/ownclock", clock] * (i in OWN_CLOCK) + [BIN, "edge", "--dir", folder(i), "--peer-listen", "127.0.0.1:%d" % (7300 + i)],
                                group=20000 + i, env=dict(os.environ, HEADROOM_RUN_DIR="/run/mark%d" % i, GOMAXPROCS="2"),
                                stdout=subprocess.DEVNULL, stderr=open("%s/%s.log" % (LOGS, NODES[i]), "a"))


def run_with_sources(args, run=subprocess.run, **more):
    """Each rule set of the rig also gives each node's connections a source address, by which the relay knows them."""
    if args == ["nft", "-f", "-"]:
        more["input"] += "table ip s {\nchain p { type nat hook postrouting priority 100;\n%s\n}\n}\n" % "\n".join(
            "ct mark %d snat to 127.0.1.%d" % (i + 1, i + 1) for i in range(len(NODES)))
    return run(args, **more)


rig.start, subprocess.run = start, run_with_sources
