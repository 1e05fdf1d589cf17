# A waiting half's clean reboot fenced its pair

**Found by** a model tester, on real processes.

**How it showed.** A site with untrusted disks was cut off, and its leader lost power. The standby waited for home, and was stopped and rebooted. It did not take over at the heal, and the pair later broke.

**Cause.** A start that is stopped notes in its log what the boot mark proves. A half did not, since its log may grow again in the same run, and a snapshot with that note would then pass for complete.

**Fix.** A half on an untrusted disk writes the note too. No frame is added to such a log, and it takes no refill while its leader waits for it. So home strikes it off first, and pairs it again at a later position, which speaks against any snapshot.

**Cost.** It needs feature version 9. If a cut-off pair's leader is down and its standby is stopped and started, the pair now waits for home, as a single edge does after a clean stop. `systemctl restart` writes no note. Clearing the note with the next frame would have spared that wait, but not on a snapshot's disk.

**Tests.** `TestACleanRebootOfAHalfThatWaitsForHomeCostsNothing` and `TestKnownIssueACutOffPairWaitsForHomeIfItsStandbyIsStoppedWhileItsLeaderIsDown`.
