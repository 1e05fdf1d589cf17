# A regained reservation does not know its first Reserve

**Found by** a model tester of the clients, by reading, and confirmed by a unit test. It is open.

**How it shows.** A reservation is lost with a disk, and regained with its revision on other terms than it was first asked for. A repeat of the first Reserve then gets `already_exists`, and not the reservation. Nothing changes, and the id is indeed live.

**Cause.** An entry keeps a fingerprint of the Reserve that made it. That was lost too, so the regaining request's takes its place.

**Why there is no fix at the edge.** In one history a caller reserved 8 Mbps, lowered it to 4, regained it, and repeats its request for 8. In the other it reserved 4 and went the same way, and a stranger asks for 8 under the same id.
With the records lost, the edge has the same log and gets the same requests in both. Answering both with the reservation would tell the stranger that it holds bandwidth, which is the worse mistake.
Callers would have to carry the fingerprint as well as the revision. One that has a revision has had its answer, and has no need to repeat the request.

**Test.** `TestKnownIssueARegainedReservationDoesNotKnowItsFirstReserve`.

## A related lead that is no bug

A former holder's Release makes another caller's waiting Reserve of that id fail with `failed_precondition`. That Reserve holds nothing yet, the two calls overlap, and it would get the same answer if it came second:
a Release keeps any id that is not live dead for a minute. `TestAFormerHoldersReleaseRefusesAWaitingReserveAsItWouldALaterOne` runs both orders.
