# A copy that was being erased was said to be whole

Found by chaos, in its first 1,000 seeds with [the check of copies](../checking-the-copies.md).

A plan took a backup away, its edge let it erase its copy, and the next plan made it a backup again within the second that a lazy sync takes. Its receipt then gave the old copy as synced and whole, which
was true only until the erasure reached the disk. The edge showed the backup as caught up, and could have let another former backup erase its copy on the strength of that.

An erasure now takes the word "whole" from everything before it, at once. `TestACopyThatIsBeingErasedIsNotSaidToBeWhole` shows it, and fails without the fix. It costs nothing.
