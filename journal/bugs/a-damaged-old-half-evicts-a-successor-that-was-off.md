# A damaged old half evicts a successor that was off

**Found** by a model tester, on real processes. [Rule 5 for twins](../holding-a-break-up.md#what-we-chose) caused it, and it is open.

**How it shows.** A replaced half boots with a damaged hosting log while its successor reboots. The leader pairs with it, and the successor then exits with 3. Nothing is lost or fenced. Before that rule, the old machine exited.

**Cause.** The damaged disk has lost its age, and gets a new one once its edge rests on it. By ages alone, that is also the history of a damaged successor beside an earlier machine that is off.

**Why the rule stays.** Without it, such an earlier machine evicts a successor that is serving, whenever it boots. This bug needs the successor to be away.

**What could fix it.** Neither was built.

- The age could be kept in a second place, such as the folder's stamp.
- A node's certificate has a date, which survives damage to its logs and a wipe of them. That would also tell a wiped old half from a real replacement, but it rests on the operator's clock.

**Test.** `TestKnownIssueADamagedOldHalfEvictsASuccessorThatWasOff` shows it.
