# A run that an ancestry had forgotten passed for one that it had read

**Found by** a model tester, on real processes (`newest-run-is-forgotten-first.py`). An attempt to fix [another bug](a-forgotten-run-hides-a-release.md) caused it.

**How it showed.** After 1,030 restarts, of which one backup missed the last, 100,000 reservations were admitted and then restored to a new disk. The edge next started from an image of its old disk. It read them from its backups, and listed none.

**Cause.** A merge took a run that neither full ancestry had for one that was read and forgotten, and so its entries for ended. But an ancestry can forget a recent run first: witnesses name runs in any order, and `Absorb` never moves one that it has.
That order is from the code, and the ancestry was not dumped.

**Fix.** The attempt is undone, so a log reflects only the runs that it remembers. Sorting the ancestry would have left another way to the same loss, a copy that stays unread for a whole ancestry.

**Test.** `TestACopyThatIsUnreadForAWholeAncestryRestoresWhatOnlyItHas` takes that other way, and fails without the fix.

**Cost.** The other bug is back: a released reservation that is older than 1,024 runs can return as `unconfirmed`.
