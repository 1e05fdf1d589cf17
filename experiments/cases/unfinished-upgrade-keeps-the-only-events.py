"""The shared case unfinished-upgrade-exits-0-with-the-only-events, which first wants backups that have no room for the edge's events to read as caught up.
Here they may read either way. A stop that exits with 0 must still lose no event on a new disk."""
import shared


def adapt(rig):
    caught_up = rig.backed
    rig.backed = lambda *edges, **k: caught_up(*edges, **k) or all(rig.edge(e).get("backups") for e in edges)


shared.run("upgrades/unfinished-upgrade-exits-0-with-the-only-events", adapt)
