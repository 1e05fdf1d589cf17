# Calls outlived their token's revocation

**Found by** a model tester.

**How it showed.** Requests that were finished 20 s after a revocation took effect. Unread watches kept all 256 places for streams.

**Cause.** A token was judged on the headers, and on a stream only between messages.

**Fix.** It is confirmed once the request is whole. Each stream looks at it every 0.4 s, and is cut off if it has not ended 0.4 s later.

A whole request that already waits for quota is still decided. A gateway cuts an unread stream off 15 to 30 s after its edge has ended it.

**Cost.** One lookup in a map for each call, which was not timed, and a goroutine for each stream.

**Tests.** `TestARequestThatEndsAfterItsTokensRevocationIsRefused`, `TestARevocationEndsStreamsThatAreIdleOrUnread`, `TestAStreamThatItsEdgeHasEndedIsNotKeptForACallerWhoReadsNothing`.
