# After a freeze, a new session outlasted its expiry

**Found by** reading [the fix for sessions that are under way](bug-session-misjudges-expiry.md), which left it open.

**How it showed.** An edge whose clocks had stood for half a ttl admitted a session, heard the time, and could renew nothing. `Done` closed half a ttl after the expiry.

**Cause.** Each session learnt the edge's time by itself, so a new one had nothing to compare its first answer with.

**The fix.** If the edge's time is over 300 ms behind the caller's wall clock, a new session starts from what the client's other sessions know. If the freeze was longer than the ttl, `StartSession` gives `ErrLost`.

The first version shared that knowledge always. But Go's stopwatch is slewed with the wall clock, so after a large slew the edge would seem frozen, and one long session would keep every short one from starting. Both clocks must now agree.

**Test.** `TestANewSessionKnowsOfAFreezeFromItsClientsOthers`.

## What has no fix

A client with no other session sees the same answer from a frozen edge as from a sound one while its own wall clock is fast, and the frozen edge knows no better until a peer answers.
Believing the wall clock would keep a caller whose clock is a ttl ahead from ever starting a session, where the manual promises that it does not matter. Asking a peer before each admit would break the third guarantee.
`TestKnownIssueAClientsOnlySessionOutlastsItsExpiryAfterAFreeze` shows it. A wall clock that is slow by the length of the freeze hides it too.
