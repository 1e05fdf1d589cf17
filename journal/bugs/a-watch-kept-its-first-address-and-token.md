# A watch kept its first address and token

**Found by** a model tester, with `fleet-watch-stays-at-the-old-address` and `watch-ends-despite-a-new-token`.

**How it showed.** After an edge had moved, a fleet's watch gave no event and no error. Another ended when its old token was revoked, although `LatestToken` had a new one.

**Cause.** `WatchEvents` connected once, and took `Unauthenticated` as final.

**The fix.** Each try connects anew, and the fleet closes that connection if the edge moves or loses its key. The watch of a retired edge ends with `ErrNoEdge`. `Unauthenticated` is final only if the token has not changed.

**Cost.** A handshake for each broken stream.

**Tests.** `TestAWatchFollowsItsEdgeUntilThatRetires` and `TestAWatchGoesOnWithANewToken`.
