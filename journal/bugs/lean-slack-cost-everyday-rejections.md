# Slack that was kept small for a power cut cost everyday rejections

**Found by** model testers, on real processes of 0.9.0 and in the simulator.

**How it showed.** With untrusted disks, one edge's burst left the others no slack on a link that was a third full. Widely shared links that were 41% to 45% full had up to three times the false rejects of 0.8.0.
The opposite showed on an own uplink. Seven power losses ended the only session on a link that was 1% full.

**Cause.** [Lean slack](../room-after-a-break.md#lean-slack-on-untrusted-disks) bounded all slack by a part of the link, however many edges shared it and whatever they were asked for. On the uplink, each break fenced half of what was left as idle slack.

**Fix.** The bound now takes only bands, buffers and stock that prevents next to no rejects. The [slack for ordinary requests](../ordinary-requests-first.md) stays.
While a fence stands, a link's only sharer is dealt no more idle slack than its use, two of its largest requests or 3% of what is left. A second model tester showed the same on a shared link, whose untrusted edges now have that bound too.
It does not bind while none of them has any use, so many power cuts still fence all of an idle shared link. That is a known issue.
That tester [had it bind](../../experiments/dealing/variants/idle-beside-a-fence.patch) whenever an edge with an untrusted disk is in touch. Six cuts then left 25% of the link, but `TestAnApplyKeepsRoomForASilentEdgesTraffic` and one test like it failed, so it was undone. Why they failed was not looked into.

**Cost.** On a link whose edges need more than the bound for their ordinary requests, a regional power cut fences that much more, and fewer sessions renew. That is a regression, which the second tester measured on real processes. With 8 edges on 2 Gbps that is 40% full, 11 of 32 sessions cannot renew, where all could. With 5 edges on 5 Gbps at 45%, it is 4 of 90.
No amount of slack serves both there. A second request at each of those 8 edges is already 20% of the link, which is all that renewing leaves, and without it one request in a hundred comes too soon after another. Promise 5 wins.
The case of a regional power cut at 40% still renews all 4,011 sessions. An edge that is cut off soon after a break has less to admit from.

**Tests.** `TestABurstLeavesSlackForOtherEdges` and `TestASessionOutlastsManyPowerLossesOnAnAlmostEmptyLink` were known issues' tests. `TestASessionOutlastsManyPowerCutsOnAnAlmostEmptySharedLink` has the shared link.
