"""The shared case of the like name, which looks for the last admit in the log's own files. Until a checkpoint it is only in the node's journal."""
import glob, os
import shared


def adapt(rig):
    find = glob.glob
    glob.glob = lambda _: [path for path in find(rig.home("e0") + "/data/**", recursive=True) if os.path.isfile(path)]


shared.run("load/one-flipped-bit-discards-sound-admits", adapt)
