# A refused session ended with `not_found`

Found by a model, in [the refused work](../the-refused-work.md).

The answer to its last renewal could overtake the client's timer for the expiry. That answer then hid the rejection which had ended the session.

**Fix.** Once the expiry has passed, the session ends with its last failure.

**Cost.** None.

**Test.** `TestARefusedSessionTellsWhyThoughItsLastTryCameTooLate`.
