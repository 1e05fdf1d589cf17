"""The shared case put-back-by-region. It replaces the logs' files, which nodes now notice, so the fleet rightly does not start.
Here the old bytes are written into the same files, as a block snapshot would."""
import glob, os, shutil, types
import shared


def write_back(snapshot, logs):
    for file in glob.glob(logs + "/*/*"):
        if not os.path.exists(snapshot + file.removeprefix(logs)): os.remove(file)
    for file in glob.glob(snapshot + "/*/*"):
        if os.path.basename(file) != "anchor": shutil.copyfile(file, logs + file.removeprefix(snapshot))


def adapt(rig):
    def rmtree(path, **k): path.endswith("/data/log") or shutil.rmtree(path, **k)
    def copytree(source, to): (write_back if to.endswith("/data/log") else shutil.copytree)(source, to)
    rig.shutil = types.SimpleNamespace(rmtree=rmtree, copytree=copytree)


shared.run("operator/put-back-by-region", adapt)
