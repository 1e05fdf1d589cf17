#!/usr/bin/env python3
"""A Go session is raised to 25 Mbps while both backups are down, and the edge then loses its disk. Before the next renewal the owner changes
only the group. The session must still ask for 25 Mbps again, or end. The caller is paused until the older rate has been seen."""
import sys

sys.path.insert(0, "../shared/bugs/clients")
from rig import *

caller = build("change_channel.go")
up(topology("max_ttl: 1h", "[{id: a, capacity: 10Gbps}]", "{p: [a]}", n=5), n=5)
warm(0, path="p", kbps=50000)
p = subprocess.Popen([caller, "127.0.0.1:7200"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
if p.stdout.readline().strip() != "started": unproven("no session")
began = time.time()


def modify(word):
    p.stdin.write(word + "\n"), p.stdin.flush()
    p.send_signal(signal.SIGCONT)
    answer = p.stdout.readline().strip()
    say("Modify", word, "->", answer)
    return answer


def copies(): return post(0, "StatusService/GetEdge", {})["backups"]
def rate(): return call(0, "Get", id="tv1").get("reservation", {}).get("kbps")


time.sleep(1.5)  # Status reads "caught up" while the last frames still gather.
if not within(5, lambda: all(b["caughtUp"] for b in copies())): unproven("a backup lags")
backups = [int(b["edge"][1:]) for b in copies()]
for e in backups: kill(e)
if modify("25000") != "25000 <nil>": unproven("the raise was not admitted")
p.send_signal(signal.SIGSTOP)
kill(0)
shutil.rmtree(CLUSTER + "/nodes/e0/data")
for e in backups + [0]: start(e)
if not ready(0, seconds=8) or rate() != 8000: unproven("the older terms were not restored: %s" % call(0, "Get", id="tv1"))
if time.time() > began + 11: unproven("the first renewal may come before the change of group")
if not modify("sport").endswith("<nil>"): unproven("the change of group failed")
within(began + 35 - time.time(), lambda: rate() == 25000)
kbps, error = rate(), p.communicate("")[0].strip()
verdict(kbps != 25000 and error == "<nil>", "two renewals later the edge holds %s kbps of the confirmed 25000; Session.Err is %s" % (kbps, error))
