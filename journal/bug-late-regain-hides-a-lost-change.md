# A late regain hid a lost Modify

**Found by** a model tester of [the fix for a late Modify](bug-late-modify-hides-a-lost-change.md), with `late-regain-hides-a-lost-change.py`.

**How it showed.** A proxy held a session's regain. Its repeat was admitted, and a raise to 25 Mbps was confirmed. The disk was lost again with both, the held regain landed, and the session went on at 8 Mbps.

**Cause.** A regain's revision kept up with the clock, so the late one was above the lost Modify's, and passed for another caller's change.

**Fix** (`Revision.Regained`). A regain gives the revision after the one that it names. Every copy of it then gives the same one, which is below any later Modify's.
Having a regain name an incarnation would have taken another field, and an incarnation in each `data_loss`.

**Test.** `TestALateRegainHidesNoLostModify` fails without it.

**Cost.** A revision no longer dates a regain. In the first minute after a loss, a late first Reserve of a regained id gives `unavailable`, as that of a restored one does.
Two regains from one revision, with a lost disk between them, give one revision even if their terms differ. Their incarnations differ.
