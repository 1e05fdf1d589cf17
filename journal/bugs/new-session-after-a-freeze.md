# After a freeze, a new session outlasted its expiry

**Found by** reading [the fix for sessions that are under way](session-misjudges-expiry.md), which left it open.

**How it showed.** An edge whose clocks had stood for half a ttl admitted a session, heard the time, and could renew nothing. `Done` closed half a ttl after the expiry.

**Cause.** Each session learnt the edge's time by itself, so a new one had nothing to compare its first answer with.

**The fix.** If the edge's time is over 300 ms behind the caller's wall clock, a new session starts from what the client's other sessions know. If the freeze was longer than the ttl, `StartSession` gives `ErrLost`.

The first version shared that knowledge always. But Go's stopwatch is slewed with the wall clock, so after a large slew the edge would seem frozen, and one long session would keep every short one from starting. Both clocks must now agree.

**Test.** `TestANewSessionKnowsOfAFreezeFromItsClientsOthers`.

## A client's only session

A client with no other session sees the same answer from a frozen edge as from a sound one while its own wall clock is fast, and the frozen edge knows no better until a peer answers.
So it takes the earlier expiry in both: by its wall clock, until the edge has kept to its late time for 2 s. `TestAClientsOnlySessionEndsByItsExpiryAfterAFreeze` shows it.

**Cost.** With a wall clock that is fast, a client's first sessions renew sooner, and end early if those first renewals fail. Later terms are whole, as `TestAFastWallClockShortensOnlyASessionsFirstTerms` shows.

**What is left.** The rule holds for a lag of up to 3/4 of the ttl. It was run for any lag, and undone: a caller whose clock is an hour fast could then start no session, and `TestASessionRenewsUntilItIsReleased` and one more failed.
`TestKnownIssueAClientsOnlySessionOutlastsItsExpiryAfterALongFreeze` shows the rest. A wall clock that is slow by the length of the freeze hides it too. Asking a peer before each admit would break the third guarantee.

## The fix barred new sessions after a freeze of the whole cluster

**Found by** a model tester of the clients, with `freeze-bars-new-sessions.py`.

**How it showed.** Every edge was frozen for 6 s, so all agreed on a late time and none leapt. A client that held one session of 600 s got `ErrLost` for every new one of 4 s, until the edges' wall clocks were put right.

**Cause.** A new session took the long one's clock, which leaves out every reading that is behind it, however many agree.

**The fix.** The client follows the time that its admits show (`steadyClock`). Once that has neither stood nor leapt for 2 s, any peer in reach has answered, so a new session goes by its own admit.
Undoing the first fix would have brought back the wrong answer in the common case, a single frozen edge. Sharing the clock only for a lag of under half a ttl would have guarded against the short freezes and not the long ones.

**Test.** `TestALongSessionBarsNoShortOnesAfterAFreezeOfTheWholeCluster`.

**Cost.** If the freeze was longer than their ttl, the sessions that a client starts in the 2 s after its first late admit still get `ErrLost`.
If a frozen edge hears no peer for longer, or the whole cluster's time catches up later, a new session is as exposed as a client's only one.

**A second reading,** by another model. With its longer freeze, `TestANewSessionKnowsOfAFreezeFromItsClientsOthers` still fails if sessions do not share their clock.
