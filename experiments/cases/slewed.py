"""hardware/rig.py, and a Go session whose process alone sees its clocks slewed. No clock of the machine is changed.

As under adjtime or chrony on Linux, the slew moves CLOCK_REALTIME, CLOCK_MONOTONIC and CLOCK_BOOTTIME, and leaves CLOCK_MONOTONIC_RAW alone."""
import os, sys
sys.path.insert(0, os.path.abspath("../shared/bugs/hardware"))
from rig import *

CHRONY = 83333  # Its default maxslewrate, in parts per million.

def slewed_session(e, ttl, kbps):
    source = open(HERE + "/ownclock.c").read()
    for old, new in (("IS(CLOCK_MONOTONIC_RAW", "IS(CLOCK_MONOTONIC"), ("struct timespec ts;", "struct timespec ts, up; clock_gettime(CLOCK_MONOTONIC, &up);"),
                     ("off[n.data.args[0] != CLOCK_REALTIME]", "(long long)((up.tv_sec * 1000000000LL + up.tv_nsec - off[0]) * (off[1] / 1e6))")):
        need(old in source, "ownclock.c has changed")
        source = source.replace(old, new)
    open(DIR + "/slew.c", "w").write(source)
    open(DIR + "/slew.rate", "wb").write(bytes(16))
    sh("gcc -O2 -o {0}/slew {0}/slew.c && GOPROXY=off CGO_ENABLED=0 go build -o {0}/session {1}/one_session.go".format(DIR, os.path.dirname(os.path.abspath(__file__))))
    p = subprocess.Popen([DIR + "/slew", DIR + "/slew.rate", DIR + "/session", "127.0.0.1:%d" % e.api, ttl, str(kbps)], stdout=open(DIR + "/session.out", "w"), group=777)
    need(within(15, lambda: "started" in said()), "no session")
    return p

def said(): return open(DIR + "/session.out").read()

def slew(ppm):
    with open(DIR + "/slew.rate", "r+b") as f: f.write(struct.pack("qq", time.monotonic_ns(), ppm))
