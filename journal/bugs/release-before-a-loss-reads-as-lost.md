# A session ran on for a minute after its release

**Found by** a model tester of the clients, with `session-outlives-release.py`.

**How it showed.** An operator released a session's id, and the edge lost power before the next renewal. The regain gave `data_loss` while the tombstone lasted, so the session kept trying, and `Done` closed at 45 s in place of 12.

**Cause.** `unregainable` answered from the tombstone before it asked whether the log had seen that very reservation end, which gives `not_found` once the minute is over.

**Fix.** It asks that first.

**Test.** `TestAReleaseFromJustBeforeALossIsCertainToItsHolder` in `core/edge` fails without the fix.
