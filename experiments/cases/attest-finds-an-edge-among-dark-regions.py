#!/usr/bin/env python3
"""Two regions of 36 edges are dark. An edge of the third, whose backups are both there, reboots on a disk that is not trusted.
Too many nodes are silent for status to ask each, and `attest EDGE` must still find this one."""
from steps import *

E = {"e%d" % i: ("r%d" % (i // 36), "{p: [core]}") for i in range(108)}
found("max_ttl: 1h", "[{id: core, capacity: 400Gbps}]", E, MACHINES)
dark, lit = list(E)[:72], list(E)[72:]
node = next((e for e in lit if set(backups(e)) <= set(dark)), None)
need(node, "no edge has both backups in the other regions")
ids, backup = book(node, 5), backups(node)[0]
power_off(node, *dark)
time.sleep(24)  # The steward now counts them all as silent.
start(node)
expect_waiting(node, backup, ids[0])
cli("attest", node, "--yes")
admits = fill(node, 1000, 1, path="p", patience=5)
finish(int(not admits), "after 'attest %s' it %s" % (node, "admits" if admits else "waits for " + edge(node)["waiting"]))
