# Replacing a running leader fenced its pair

**Found** by a model tester, on real processes. It is older than the rules for twins.

**How it showed.** A paired leader's replacement started while that leader still ran. About one try in five ended in a break, which sometimes lost an admit or two.

**Cause.** The standby closes the leader's connection in favour of the new machine's. The leader takes that for a crash, and has home strike the standby off. The two pair again about 10 ms later, but meanwhile home lists only the leader's name, and so numbers the empty machine.
Chaos missed it, since it cuts a half off before it replaces it.

**Fix.** A half with no log asks for no number until the other says that it has no leader. It gives up waiting if the other is silent for 0.6 s and has shown no fit log, and after 5 s in any case. Meanwhile the old leader hears of its successor, and hands over.

**A wrong guess.** We first exempted a start that knew of no run, to spare a new cluster the wait. But a start repeats its question with the old ground as soon as home names a run, so that fixed nothing: five of five scripts failed. Without the exemption, 60 replacements fenced nothing.

**Cost.** A new pair's first half starts 0.6 s later if the other is off. A break waited 2 s for a silent half already.

**What is left.** A leader that cannot pair within 5 s is still superseded, as an edge with no standby is. So is one [whose standby is silent for 0.6 s](a-paused-standby-lets-a-replacement-fence-its-pair.md).

**Test.** `TestALeaderThatStillRunsIsReplacedWithoutABreak` failed before.
