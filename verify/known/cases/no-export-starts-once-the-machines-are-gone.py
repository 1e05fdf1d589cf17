#!/usr/bin/env python3
"""After "Go back to none" of docs/steward-machines.md, an export or a gateway with one --api never starts over TLS, although every node is up.

CONTROL=1: the steward machines stay."""
import sys; sys.path.insert(0, "../shared/bugs/gateway")
from rig import *

E, S = ["e1", "e2", "e3"], ["s1", "s2", "s3"]
def net(machines): return topology("max_ttl: 1h", "[{id: l, capacity: 1Gbps}]", {e: "{p: [l]}" for e in E}, machines, tls=True)
found(net(S), *E, *S)
must("token", "add", "b", "--role", "read", "--out", "b.json")
def export(): return run("export", "--to", "-", "--once", "--state", "x.json", "--credential", "b.json", "--api", url("e1"))
need(within(10, lambda: export().returncode == 0), "no export beforehand")
if not CONTROL:
    say(must("apply", net([]), "--yes").text)
    for s in S:
        need(cli("retire", s).returncode == 0, "not retired")
        stop(s)
time.sleep(5)
need(ready(*E) and "admitted" in call("e1", "Reserve", id="r", path="p", kbps=1, ttl="60s", wait="3s"), "the cluster is unwell")
say(cli("status", quiet=True).text)
after = export()
g = spawn("g", BIN, "gateway", "--listen", "127.0.0.1:7000", "--credential", "b.json", "--api", url("e1"))
within(10, lambda: g.poll() is not None or listening("127.0.0.1", 7000))
finish(int(after.returncode != 0 or g.poll() is not None), "the export exits with %d; the gateway's exit is %s" % (after.returncode, g.poll()))
