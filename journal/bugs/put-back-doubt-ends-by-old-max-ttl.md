# A declared edge's doubt ran out by the snapshot's `max_ttl`

A model tester of the operator's tools found it, with `put-back-doubt-ends-by-old-max-ttl.py`.

**How it showed.** `max_ttl` was raised from 10 s to an hour after the snapshot, and the fleet was declared region by region, 20 s apart. A live id gave `not_found`, and a link of 1,000 Mbps carried 1,900.

**Cause.** The first region checked in with the old stewards, and bounded its doubt by the old plan. When `refound` brought the newer plan back, the edge declared no doubt, which lifted the refounding's fence.

**Fix.** The log notes under which Arbiter the disk was declared. The first plan with another one measures the doubt again, before the edge checks in.
If that reopens the doubt, the edge has forgotten which ids ended in it, so it lets none be regained.
Never bounding a declared doubt was weighed and dropped: any later raise would [bring it back](ended-doubt-returns.md).

**Tests.** `TestADeclaredDoubtLastsByTheMaxTTLThatARefoundingBringsBack` in `edge` failed before. `TestARaiseThatNoSnapshotLostDoesNotReopenADeclaredDoubt` shows the bound.

**Cost.** If an edge is declared, `max_ttl` is then raised, and the Arbiter is first refounded within the new `max_ttl` of the declaration, the edge is fenced needlessly. The log has one more optional field.

**What is left.** Until `refound`, no node knows of the raise. So a doubt can run out meanwhile. Declarations [no longer do](declarations-lapsed-by-the-snapshots-max-ttl.md).
