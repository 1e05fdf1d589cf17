# The upgrade forgot what was stranded

**Found by** a model tester, on real processes ([the trial](../trying-room-for-moved-traffic.md#stranded-before-the-upgrade)).

**How it showed.** A film was stranded at feature version 8, and the upgrade was finished. Its edge was then killed and the steward restarted. Another edge booked the film's room, and a link of 1,000 Mbps carried 1,650.

**Cause.** At version 8 a detour ends once its edge has the plan. So the plan had no copy for a leader that had never heard the edge.

**Fix.** `finish-upgrade` asks every edge which routes it has bookings on, as a dry run does, and the upgrade's own plan has a detour for each route that its path has left. No message or field is new.

**Options.** The earlier idea was that an edge reports its former routes to its stewards. That needs a new field, and leaves the time until the next plan uncovered. The books alone cannot tell the routes, since another path may use the same links. I first left paths with a `protect` list to the usual settling. The story in which the edge dies at once after the upgrade then failed.

**Cost.** The command makes one more call for each edge, and fails while an edge cannot say what it has booked.

**What remains.** A fence on a former route from before the upgrade gets no room, unless a restored reservation lies on that route too. That was [partly fixed later](a-fence-from-before-the-upgrade-got-no-room.md).

**Tests.** `TestWhatWasStrandedBeforeFinishUpgradeKeepsItsRoomWithoutItsEdgeAndLeader`, `TestAnUpgradeKeepsRoomForWhatAnEdgeHasLeftOnAFormerRoute`.
