"""Runs a shared case unchanged, after its rig has been adapted."""
import importlib, os, runpy, sys


def run(case, adapt):
    script = os.path.abspath("../shared/bugs/%s.py" % case)
    sys.path.insert(0, os.path.dirname(script))
    adapt(importlib.import_module("rig"))
    runpy.run_path(script, run_name="__main__")
