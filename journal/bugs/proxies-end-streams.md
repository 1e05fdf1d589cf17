# Proxies end watches, stall renewals and cut streams

Found by model testers: `proxy-cancel-ends-watch` and `nginx-cuts-streams` in the `clients` cases. A model tester of the clients added `nginx-500-ends-watch.py`, `slow-watcher-stalls-haproxy.py` and `follow-hangs-on-wrong-ca.py`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A billing feed ended when its edge died. | gRPC makes `Canceled` of HAProxy 3.2's reset and `Unknown` of nginx's 500. The watch, the retries and the commands each had a list of codes that lacked some. | One list, `cutShort`, serves all three. The context and `Close` are asked directly whether they have ended the call. | `TestAWatchEndsOnlyAtWhatWaitingCannotCure` |
| A slow reader of events cost 20 of 20 sessions. | HAProxy 2.6 stops reading a whole connection once one stream's buffer is full. | Each watch has its own connection. | `TestAWatchHasAConnectionOfItsOwnUntilClose` |
| `events --follow` was silent for ever with a wrong CA. | A failed handshake is `Unavailable`. | A certificate that does not verify ends the watch. | `TestAWatchEndsAtACertificateThatDoesNotVerify` |
| A BatchStream broke after 1 MiB. | nginx counts a stream as one body. | The manual gives `client_max_body_size 0`. | `TestCallsPassThroughRealProxies`, which sends 2 MiB |

With `http-reuse always`, HAProxy puts different callers on one connection to the edge, which no client can prevent. The manual says to leave that off, and `TestKnownIssueASlowWatcherStallsOthersOnAConnectionThatHAProxyShares` shows the stall. With `http-reuse safe` the same test sees none.

I first looked for the words that Go's TLS puts round a failed check. The unit test passed and the case did not, since the commands check certificates by hand. The text of the X.509 error is common to both.

A watch costs the edge one more connection, and one that meets an expired certificate ends, although a renewal would have cured that.
