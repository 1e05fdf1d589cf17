# A new token hid a takeover for two seconds

**Found by** a model tester, in a run that replaced tokens under load: `new-token-blinds-a-gateway-to-a-takeover`.

**How it showed.** A gateway's file had a new token, the old one was revoked, and a pair's leader froze just then. Rx calls got 5012 after 2.1 s. With no revocation they were admitted after 0.7 s.

**Cause.** The revocation ended the question that the gateway held at each half. It took that for a half that will not say who leads, and asked again only after 2 s.

**Fix.** A half that had answered before is asked again at once, with the latest token. A second refusal gets the pause.

**Cost.** A client whose token is revoked asks each half once more.

**Test.** `TestALineAsksAgainAtOnceWithItsLatestToken`.
