"""Steps that several cases share, on top of the rig for fences."""
import sys

sys.path.insert(0, "../shared/bugs/fences")
from rig import *

HEAD, CORE = "max_ttl: 1h\nlease: 8s", "[{id: core, capacity: 1Gbps}]"
MACHINES = {"s%d" % i: "site%d" % i for i in range(5)}


def edges(count):
    return {"e%d" % i: ("r%d" % (i % 3), "{p: [core]}") for i in range(count)}


def expect(ok, otherwise):
    if not ok: finish(1, otherwise)


def must(*args):
    command = cli(*args)
    need(command.code == 0, "%s failed: %s" % (args[0], command.text))
    return command.text


def book(node, count, path="p", **terms):
    """Reserves 10 Mbps so many times, and returns the ids."""
    ids = fill(node, 10000, count, path=path, patience=8, **terms)
    need(len(ids) == count, "%s admitted %d of %d" % (node, len(ids), count))
    return ids


def listed(node, ids):
    return [r for r in live(node) if r["id"] in ids]


def confirmed_mbps(*names):
    return sum(r["kbps"] for n in names for r in live(n) if not r["unconfirmed"]) // 1000


def renewed(node, ids):
    return sum("admitted" in call(node, "Extend", id=id, ttl="3600s") for id in ids)


def await_copies(node, *holders):
    time.sleep(1.5)  # Status reads "caught up" while the last frames still gather.
    need(within(20, lambda: set(holders) <= {b["edge"] for b in edge(node)["backups"] if b["caughtUp"]}), "a backup lags")


def lose_machine(node):
    power_off(node)
    reissue(node)


def power_cycle(node):
    power_off(node)
    start(node)


def lose_with_its_best_copy_dark(node, work):
    """Lets only one backup hear of some work, and then loses the edge's machine while only the other one runs.

    It returns the dark backup and the work's result, and leaves the replacement to be started.
    """
    stale, dark = backups(node)
    await_copies(node, stale, dark)
    stop(stale)
    result = work()
    await_copies(node, dark)
    lose_machine(node)
    stop(dark)
    start(stale)
    ready(stale)
    return dark, result


def expect_waiting(node, backup, id):
    """The edge must name the backup that it waits for, and must neither deny a reservation nor acknowledge its release."""
    expect(within(20, lambda: backup in edge(node).get("awaitedBackups", [])), "%s does not wait for %s" % (node, backup))
    answers = {out(call(node, method, id=id)) for method in ("Get", "Release")}
    expect(answers == {"unavailable"}, "while it waits for %s, %s answers %s" % (backup, node, answers))


def bystander(names, node):
    return next(n for n in names if n != node and n not in backups(node))
