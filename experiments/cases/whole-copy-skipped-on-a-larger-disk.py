"""The shared case whole-copy-skipped. Its edge has no room for its older events, so the backup that returns never gets those, and rightly never reads as caught up."""
import shared


def adapt(rig):
    cluster = rig.cluster
    rig.cluster = lambda *a, loop, **k: cluster(*a, loop={edge: 4000 for edge in loop}, **k)


shared.run("disk/whole-copy-skipped", adapt)
