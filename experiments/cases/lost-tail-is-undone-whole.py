#!/usr/bin/env python3
"""A cut-off edge releases one reservation, admits another, and loses its disk. That tail must be undone whole, callers must be able
to tell, and the link must not be overbooked. A Release that the backups had must stand, and keep its id dead for the minute."""
from dates import made_now
from steps import *

found(HEAD, CORE, edges(3))
reserve = lambda id, **more: call("e0", "Reserve", id=id, path="p", kbps=10000, ttl="600s", wait="2s", **more)
need({out(reserve("early")), out(reserve("saved")), out(call("e0", "Release", id="saved"))} == {"ok"}, "a call failed before the cut")
released = time.time()
await_copies("e0", *backups("e0"))
cut(["e0"])
need(out(call("e0", "Release", id="early")) == "ok", "the Release failed")
late = reserve("late")["admitted"]
lost = fill("e0", 10000, path="p", patience=.3)
time.sleep(5)  # The kernel gives up on what the edge sent into the cut.
lose_machine("e0")
heal()
start("e0")
ready("e0")

restored = live("e0")
expect([r["id"] for r in restored] == ["early"], "the edge lists %s" % restored)
expect("incarnation" in call("e0", "Get", id="early")["reservation"], "the reservation does not show that its edge has had a break")
expect(out(call("e0", "Extend", id="late", ttl="600s", revision=late["revision"])) == "data_loss", "the holder of a lost admit is not told")
expect(out(reserve("late", revision=late["revision"])) == "ok", "the holder of a lost admit cannot reserve again")
expect(out(call("e0", "Release", id="early")) == "ok", "the Release cannot be repeated")
total = 10 * len(["late"] + lost + fill("e1", 10000, path="p", patience=3) + fill("e0", 10000, path="p"))
expect(total <= 1000, "%d Mbps are admitted and unreleased on a link of 1000" % total)
for r in live("e1"): call("e1", "Release", id=r["id"])
need(within(10, lambda: out(reserve("new", madeAt=made_now())) == "ok"), "the edge admits nothing")
revived = within(released + 58 - time.time(), lambda: "admitted" in reserve("saved") or "admitted" in reserve("early"), .2)
finish(int(revived), "the tail was undone whole, and a repeat of a released id was %sadmitted in its minute" % ("" if revived else "not "))
