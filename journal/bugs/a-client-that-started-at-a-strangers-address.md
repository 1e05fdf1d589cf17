# A client that started at another edge's address stayed there

**Found by** a model tester, by reading [an earlier fix](a-session-renewed-at-a-strangers-address.md): `client-that-starts-at-a-strangers-address-stays-there`.

**How it showed.** A Python or TypeScript box had two addresses, of which the second had passed to another edge. It started while its own edge was restarting. Every call then got `WRONG_EDGE`, even after its edge was back.

**Cause.** The client could tell a passed address only once its edge had answered. Until then `WRONG_EDGE` was final, and the next call began at the same address.

**Fix.** Until an edge has answered, `WRONG_EDGE` sends a call on to the other address. The caller gets that error if no address takes the call.

It would have been kinder to a starting box to say `UNAVAILABLE` while one address is out of reach. But a caller with a wrong subscriber would then not be told so while a standby is down.

**Cost.** A call with a wrong subscriber tries both addresses.

**Test.** `TestAClientThatStartsWhileItsEdgeIsAwayLeavesAnotherEdgesAddress` failed without the fix. The Go client passed it before.
