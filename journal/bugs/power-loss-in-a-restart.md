# A power loss during a restart let every released session be regained

**Found by** a model tester of the core, with `power-loss-in-a-start-revives-released.py`.

**How it showed.** An id was released. Over a minute later its edge restarted cleanly while a steward had no majority, and then lost power. The session's Extend gave `data_loss`, and its Reserve was admitted, although no disk had lost anything.

**Cause.** A log whose proof was not confirmed may have a rival, so [a doubt that follows it](power-loss-revives-a-session.md) believed none of it: any unknown id could be regained.

**Fix.** A rival can only have begun where the unconfirmed run did. The record keeps that time (`Unrivalled`), and a revision from before it is judged by the log as usual. That is safe only because
[the run's own expiries are marked](unconfirmed-expiry.md), since a rival may have extended those. If a proof that was confirmed turns out wrong, or a put-back is declared, the time is unknown, and nothing is believed as before.

Asking whether the backups had confirmed the run was the first idea, and would have passed the tester's case. But a rival that reached only the absent steward can have admitted new ids, and their sessions would have been told `not_found`.

A reservation that was admitted after that time has a revision that a rival's could have. So until every steward has answered, each reservation that ends gets an [ending](../endings.md) of its own.

**Cost.** Those endings take 48 bytes of memory each, and at most an eighth of the room for endings. Past that, the later ones can be regained as before.

**What has no fix.** `put-back` for a running edge says that its disk went back, and not how far. A session whose reservation the book lacks may have been released, or admitted after the snapshot, and its revision cannot tell which.
Ending a live session is the worse mistake, so it may regain its id. `TestKnownIssueAPutBackOfARunningEdgeLetsReleasedSessionsBeRegained` shows that.

**Tests.** `TestAPowerLossDuringARestartRevivesNothingThatWasReleasedBeforeIt` in `edge` and `TestAPowerLossDuringARestartRevivesNothingThatWasAdmittedAndReleasedInIt` in the rig fail without the fix.
