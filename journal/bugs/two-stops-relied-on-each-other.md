# Two nodes that stopped together relied on each other

**Found by** a model tester, who looked for other cases of [a slow stop](a-slow-stop-forgot-its-only-events.md): `halves-that-stop-together-both-exit-0`. 0.9.0 has it too.

**How it showed.** A pair's backups had no room for its older events. The standby was stopped 10 ms before the leader, and both exited with 0. With new disks, 75,000 events were gone. Stops at the same instant, or 3 s apart, gave one of them status 4.

**Cause.** A stopping node asks its peers afresh what they have, and took each answer for a copy. A peer that is stopping too still answers, after it has relied on this node's answer. The shelves of an edge and its backup had the same race. Real processes did not show that one, since the edge also had a copy of the backup's log, and exited with 4 for it.

**Fix.** A stopping node says so in each question, and a node that has heard that does not count its volumes. Neither can let its folder go without having asked, so the order of the stops does not matter.

The question already had a flag for a stopping node with an unreadable volume, and 0.9.0 only answers that with one more fact. So the fix uses that flag, and works before `finish-upgrade` if both nodes have this release. `Fetching` in the answer would not have done, since the first to stop may never ask again.

**Cost.** An edge that stops with its only backup for some events exits with 4, even if that backup keeps its folder. It also waits a second for the backup to fetch.

**Test.** `TestTwoNodesThatStopTogetherDoNotRelyOnEachOther` failed without the fix. The script lost events within two stops before, and holds for sixteen.
