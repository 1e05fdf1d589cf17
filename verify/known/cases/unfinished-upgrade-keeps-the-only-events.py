"""The shared case unfinished-upgrade-exits-0-with-the-only-events, which first wants backups that have no room for the edge's events to read as caught up.
Here they may read either way. A stop that exits with 0 must still lose no event on a new disk."""
import os, runpy, sys
script = os.path.abspath("../shared/bugs/upgrades/unfinished-upgrade-exits-0-with-the-only-events.py")
sys.path.insert(0, os.path.dirname(script))
import rig

caught_up = rig.backed
rig.backed = lambda *edges, **k: caught_up(*edges, **k) or all(rig.edge(e).get("backups") for e in edges)
runpy.run_path(script, run_name="__main__")
