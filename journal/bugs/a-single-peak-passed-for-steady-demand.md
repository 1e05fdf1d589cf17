# A single peak passed for steady demand

**Found by** a model tester, on real processes. It came with [a sole sharer's draws](own-uplink-held-too-little-or-too-much.md), and no release has it.

**How it showed.** On an edge's own link, 44% was released and reserved again, and 30% more came and went. A loss of power 2 s later ended the sessions, in 3 runs of 3.

**Cause.** The edge gave up the room to renew for the lesser of its largest draw and its latest fall, which need not be the same demand.
Two more histories did the same. A peak counted as a draw if the link had ever been that full. And each request took from the oldest part of a fall, so churn kept the fall recent for ever.

**Fix.** The edge notes between which levels demand came back within 8 to 16 s of leaving. A fall counts whole only if half of it goes through one such span, and otherwise only as far as it does.
Requests take from the newest part of a fall.

**Options**, argued and not built. To demand a recent draw would reject every repeat of a feed that lasts over 16 s. One mark for the highest level that demand came back to is raised by any churn at the top of a peak.

**Cost.** A feed that turns from rare to steady is rejected twice, and not once: its first coming looks like a single peak. A feed is also rejected once if other demand shifts by over half of its size while it lasts.
A sole sharer keeps 16 bytes for each power of two up to its largest draw, and reads them at each request. That was not timed. No format changed.

**Afterwards** the tester's case renews. The clumps at half full still have 0 rejects in 236, and the past feed ends no session.

**Tests.** `TestASoleSharerTakesNoSinglePeakForSteadyDemand` and `TestChurnDoesNotKeepAStoppedFeedSteady` fail without the fix. `TestASoleSharerHoldsALongFeedWhileOtherDemandShifts` guards what worked before.

**A second reading** finds these as strict as the test that they replaced. On real processes, feeds beside churn and drift, with late retries or none, were rejected as often as before.
One more cost showed. Smaller feeds no longer keep a larger one recent, so one that came back after 10 and 12 s was rejected: 6 first tries of 18, against 4 before.
