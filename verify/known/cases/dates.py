"""The date of a new Reserve, which an edge wants for a minute after it has lost its disk."""
import datetime, importlib, os, runpy, sys


def made_now():
    return datetime.datetime.now(datetime.timezone.utc).isoformat()


def run_with_dates(case):
    """Runs a shared case unchanged, with a caller that follows docs/api.md: a Reserve that is asked for its date is sent again with one."""
    script = os.path.abspath("../shared/bugs/%s.py" % case)
    sys.path.insert(0, os.path.dirname(script))
    rig = importlib.import_module("rig")
    undated = rig.call

    def call(edge, method, /, *more, **body):
        answer = undated(edge, method, *more, **body)
        asked = answer.get("rejected", {}).get("edgeTime")
        return undated(edge, method, *more, **body, madeAt=asked) if asked else answer

    rig.call = call
    runpy.run_path(script, run_name="__main__")
