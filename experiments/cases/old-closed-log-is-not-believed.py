#!/usr/bin/env python3
"""e0 stops cleanly, and a snapshot is taken. Its next run reaches one backup, and acknowledges a Release. The snapshot is put back,
and reaches only the other backup and then its stewards too. The released id must never read as live."""
from steps import *

E = {"e%d" % i: ("r%d" % (i % 3), "{p: [core], q: [metro%d]}" % (i % 3)) for i in range(6)}
found(HEAD, "[%s]" % ", ".join("{id: %s, capacity: 1Gbps}" % name for name in ("core", "metro0", "metro1", "metro2")), E, MACHINES)
[id] = book("e0", 1)
witness, unaware = backups("e0")
stop("e0")
shutil.copytree(home("e0"), DIR + "/snapshot")
stop(unaware)
start("e0")
need(within(15, lambda: out(call("e0", "Release", id=id)) == "ok"), "no Release")
await_copies("e0", witness)
power_off("e0")
stop(witness)
start(unaware)
ready(unaware)

shutil.rmtree(home("e0"))
os.rename(DIR + "/snapshot", home("e0"))
revived = lambda: "reservation" in call("e0", "Get", id=id) or renewed("e0", [id])
cut(["e0"], [n for n in nodes if n != unaware])
start("e0")
expect(not within(7, revived), "the released id is live on the word of one backup")
heal()
expect(not within(8, revived), "the released id is live, although home has heard of a later run")
start(witness)
ready("e0")
finish(int(revived()), "with both backups back, the released id gives " + out(call("e0", "Get", id=id)))
