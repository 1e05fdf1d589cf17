# An edge that had crashed called a new token wrong

**Found by** a model tester of the clients, by reading, and then shown on real processes (`new-token-refused-after-a-crash.py`).

**How it showed.** A token was added while an edge was down. The edge restarted, and answered it `unauthenticated` 138 times in four restarts. Clients take that as final, so a watch that was retrying ended.
The first try showed nothing: on loopback a peer names its plan before a TLS handshake ends. It took peers that answer after 300 ms.

**Cause.** An unknown token gets `unavailable` [until the edge knows that its plan is current](old-disk-takes-revoked-token.md). After a mere crash the edge believes that at once, since its disk has lost nothing.

**Fix.** An unknown token also gets `unavailable` until a peer has named its plan and the edge has caught up with it. If no peer speaks for 2 s, the edge is cut off and answers as such an edge does.
Known tokens are not held up, because a crashed edge promises to decide at once.

**Test.** `TestATokenThatMayBeFromDuringACrashIsNotCalledWrong` in `serve/server`. The script now sees only `unavailable`.

**Cost.** A token that really is wrong reads as `unavailable` for up to 2 s after a start.
