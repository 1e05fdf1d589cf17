# A session ended as somebody else's long extension ran out

**Found by** a model tester of the clients, with `long-extension-ends-session.py`.

**How it showed.** Ten sessions were extended once by 1,500 of their ttls. All were lost as that ran out, with no fault.

**Cause.** A session reads the edge's time from each Extend, as the expiry less the ttl. Under a longer extension that reading is too late, and stays the same. The allowance for drift made its bounds three ttls wide.
Once an answer came within them, the session took it for a true reading and lowered the upper bound. Every real reading after that seemed to come from a frozen edge.

**The fix.** A reading that has not moved lowers no bound, since the session's own Extend did not set it.

**Test.** `TestASessionOutlastsTheEndOfAVeryLongExtension`. It costs nothing.
