#!/usr/bin/env python3
"""A cut-off edge releases an id and admits it again, and then loses its disk. The backups restore the first holder, which releases again.
The second must be told of the loss, across a crash, and be able to reserve again after the id's dead minute.
The first must neither come back nor end the second."""
from steps import *

found("max_ttl: 1h", CORE, edges(3))
reserve = lambda **more: call("e0", "Reserve", id="tv", path="p", kbps=2000, ttl="600s", wait="2s", **more)
release = lambda revision: out(call("e0", "Release", id="tv", revision=revision))
first = reserve()["admitted"]["revision"]
time.sleep(.1)
book("e0", 1)  # An admit in the last millisecond of a restored log might also be one of the tail.
await_copies("e0", *backups("e0"))
cut(["e0"])
need(release(first) == "ok" and within(70, lambda: "admitted" in reserve()), "the id was not used again")
second = reserve()["admitted"]["revision"]
lose_machine("e0")
heal()
start("e0")
ready("e0")
need([r["revision"] for r in listed("e0", ["tv"])] == [first], "the first holder was not restored")
need(release(first) == "ok", "the second Release failed")
kill("e0")
start("e0")
ready("e0")

answer = out(reserve(revision=first))
expect(answer in ("data_loss", "not_found"), "the released holder's Reserve gives " + answer)
answer = out(call("e0", "Extend", id="tv", ttl="600s", revision=second))
expect(answer == "data_loss", "the second holder is told " + answer)
time.sleep(62)
expect(out(reserve(revision=first)) != "ok", "the released holder came back after the dead minute")
expect(within(10, lambda: out(reserve(revision=second)) == "ok"), "the second holder cannot reserve again")
release(first)
finish(int(not listed("e0", ["tv"])), "after another Release by the first holder, the second's reservation gives " + out(call("e0", "Get", id="tv")))
