#!/usr/bin/env python3
"""An edge that is named like a steward loses power together with both of its backups, on disks that are not trusted.
The `attest` that status advises must let it go on, with all that its own disk has."""
from steps import *
import re

NAME = "core-s1"
E = {NAME: ("r0", "{p: [core]}"), **edges(6)}
found(HEAD, CORE, E, MACHINES)
via, dark = bystander(E, NAME), backups(NAME)
ids = book(NAME, 5)
power_off(NAME, *dark)
time.sleep(14)
start(NAME)
expect_waiting(NAME, dark[0], ids[0])
advice = lambda: re.findall(r"'headroom (attest [^']*)'", " ".join(problems(via)))
expect(within(10, advice), "status does not advise attest: %s" % problems(via))
command = advice()[0]
cli(*command.split(), "--yes")
expect(within(8, lambda: edge(NAME).get("ready")), "after '%s' the edge still waits" % command)
kept = len(listed(NAME, ids))
finish(int(kept < 5), "after '%s' the edge is ready, with %d of 5 reservations" % (command, kept))
