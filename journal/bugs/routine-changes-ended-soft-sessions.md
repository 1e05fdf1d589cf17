# Routine changes ended sessions on `Ensure`

**Found by** model testers: `moved-subscriber-ends-soft-sessions`, `renamed-link-ends-soft-sessions`, `replaced-ca-ends-running-sessions`, `lost-change-of-class-ends-a-soft-session`, `soft-session-keeps-a-rate-that-it-has-given-up`, `go-soft-session-spins-on-a-high-sequence` and `trickling-answer-ends-a-python-session`.

**How it showed.** Streams stopped when a subscriber moved, a link was renamed, the CA was replaced, a lost disk undid a change of class, or one answer came a byte at a time. A rejected lower rate was never asked for again, and a Go session asked without a pause when its sequence wrapped round.

**Cause.** A session renewed by its subscriber, knew its links by name, read its credential once, and looked for its own reservation only before it had played. It took any higher rate for its wish. Python's timeout bounded each read, and not the call.

**Fix.** A renewal goes to the edge that holds the reservation. A new wish goes to the subscriber's edge, and releases what is left behind. Links are known by their key, and Python and TypeScript read a credential file again when it changes. A session remembers the last wish that had another holder. It shows the rate that it wished for, and raises its sequence while the edge holds more. Python has a deadline for each call.

Keeping a session at its first edge for good was passed over, since a screen's session never ends. Asking only once after the move failed in a test: the freed room had not yet reached the new edge, so that wish now uses its patience.

**Cost.** One `stat` for each call with a credential file. A rate that an operator raises above a session's wish is lowered again.

**Test.** Those of `changes_test.go`, `TestASessionOutlastsAMoveOfItsSubscriber`, `TestTLSAndTokens` and `TestAnAnswerThatTricklesCostsOnlyOneTimeOut`.
