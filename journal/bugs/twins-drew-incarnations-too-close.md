# Two machines from one of `init`'s folders could both vote

Found by a model that went through the known issues, in [the refused work](../the-refused-work.md).

Both drew an incarnation below 2^32. If those lay within 2^16, the silenced one passed the other at its next reboot on a trusted disk.

**Fix.** An empty founder on a trusted disk steps by 2^44 to 2^45, and every step is at least half of its most. By arithmetic the odds fall from one in 65,000 to about one in 90 million, so the known issues keep the row. An exact rule needs a stored list, and is still not exact among five members.

**Cost.** None is known.

**Test.** `TestTwinsFromOneFolderDrawIncarnationsOutOfReachOfEachOthersReboots`.
