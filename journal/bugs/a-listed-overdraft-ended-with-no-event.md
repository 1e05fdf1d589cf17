# A listed overdraft ended with no event

**Found by** a model tester, by reading the code.

**How it showed.** A listing showed a reservation as `unconfirmed`. After a restart its overdraft ended while the steward of its other link had yet to answer. No event ever said that it was confirmed.

**Cause.** The log notes the links whose overdrafts were listed. When one was covered, a reservation that lacked quota elsewhere was passed over, and the note was struck.

**Fix** (`announcement` in `edge/admit/confirm.go`). The note passes to the link that is still short.

**Test.** `TestAnEventTakesBackAListedOverdraftThatEndsBeforeAStewardHasAnswered` fails without it.
