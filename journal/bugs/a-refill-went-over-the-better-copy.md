# A refill went over the better copy, or never ended

**Found by** the developers, during other work.

**How it showed.** A second refill erased the later of two whole copies. A replaced backup wrote over logs that it could not read. A receipt that another had overtaken restarted a refill, or held a stop for 5 s.

**Cause.** The front log was taken for the better one once it was whole. Only the edge judged whether an unreadable copy could go, by what another machine had said. Receipts were believed in the order of their arrival.

**Fix.** The later whole copy stays until the other has synced as much. A backup writes over unreadable logs only if the shipment says that the edge knows of them. After a receipt that goes back, the edge asks again.

**Cost.** One field, at feature version 7, and one more round trip after a backup's power loss.

**Test.** `TestARefillGoesOverTheLesserOfTwoWholeCopies`, `TestARefillThatIsMeantForAnotherMachineGoesOverNoUnreadableCopy`, `TestAnOvertakenRefusalCostsNoRefill` and `TestAnOvertakenReceiptDoesNotHoldUpAStop`.
