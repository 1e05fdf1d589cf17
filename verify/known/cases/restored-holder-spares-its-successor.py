#!/usr/bin/env python3
"""A Release that names a revision leaves the id's next holder alone, even if the edge has lost that holder.
A cut-off edge releases an id and admits it again, and then loses its disk. The backups restore the first holder, which releases again.
The second must still be able to regain its reservation, across a crash, and the first must not. CONTROL=1 leaves out the second Release."""
import sys; sys.path.insert(0, "../shared/bugs/record")
from rig import *

init({"max_ttl": "1h", "links": [{"id": "core", "capacity": "10Gbps"}]}, [{"p": ["core"]}] * 3)
def reserve(**more): return call(0, "Reserve", id="tv", path="p", kbps=2000, ttl="600s", wait="2s", **more)
def release(revision): return out(call(0, "Release", id="tv", revision=revision))
first = reserve()["admitted"]["revision"]
time.sleep(1.5)
cut("cut", 0)
if release(first) != "ok" or not within(70, lambda: "admitted" in reserve()): end(2, "the id was not used again")
second = reserve()["admitted"]["revision"]
kill(0); reboot(0); shutil.rmtree(data(0)); heal("cut"); start(0)
if not ready(0) or not within(10, lambda: first in json.dumps(call(0, "Get", id="tv"))): end(2, "the first holder was not restored")
if not CONTROL:
    if release(first) != "ok": end(2, "the second Release failed")
    kill(0); start(0)
    if not ready(0) or not within(10, lambda: out(reserve(revision=first)) != "unavailable"): end(2, "the edge did not come back")
    if out(reserve(revision=first)) != "not_found": end(1, "the released holder is not told that it has ended")
got = [out(call(0, "Extend", id="tv", ttl="600s", revision=second)), out(reserve(revision=second))]
end(0 if got == ["data_loss", "ok"] else 1, "the second holder's Extend gives %s, and its regain %s" % tuple(got))
