# Every event of an older edge had the same id

**Found by** a model tester, who ran the new export against edges of 36f29d99. It wrote the id `edge-001/0`, and ended with success.

**Cause.** That release sends no `sequence`, which reads as zero. A target that drops repeats would have kept one event of each such edge, while the cursor moved on.

**Fix.** The export holds such an edge up until it has been upgraded.
