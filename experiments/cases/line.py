"""Steps of the cases in which an edge refills a backup over a slow line, on top of the rig for reports."""
import sys, uuid

sys.path.insert(0, "../shared/bugs/reports")
from rig import *


def begin_refill(count, mbit):
    """Fills an edge, and gives one of its backups a new disk. It returns the edge, the ids, that backup and the sound one."""
    nodes = cluster(7, far=0)
    edge, ids = nodes[0], [str(uuid.uuid4()) for _ in range(count)]
    need(edge.reserve_all(ids, 120, kbps=1000), "the edge was not filled")
    time.sleep(3)
    edge.limit(mbit)
    new, sound = (nodes[int(b["edge"][1:])] for b in edge.status()["backups"])
    new.stop()
    before = edge.sent()
    replace(new)
    need(within(20, lambda: edge.sent() - before > 2e6), "the backup is not being refilled")
    return edge, ids, new, sound


def replace(node):
    node.new_folder()
    node.reboot()
    node.start()


def caught_up(edge, backup):
    return any(b["edge"] == backup.name and b["caughtUp"] for b in edge.status()["backups"])


def lose_machine(edge):
    """What its kernel had yet to send is lost too. The next machine has a fast line."""
    sh("ip link set line down")
    edge.kill()
    sh("ip link del line && ip netns del far")
    edge.behind_a_line()


def waits_for(edge, backup):
    return within(30, lambda: edge.status().get("awaitedBackups") == [backup.name])


def restore_without(edge, backup):
    backup.kill()
    replace(edge)
    need(waits_for(edge, backup), "the edge does not wait for its dead backup")
    attested = cli("attest", edge.name, "--yes")
    need(attested.returncode == 0 and edge.ready(60), "the edge did not come back: " + attested.stderr)
