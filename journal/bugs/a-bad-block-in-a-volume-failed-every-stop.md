# A bad block in a volume failed every stop

**Found by** a model tester, as a regression.

**How it showed.** The first block of a volume never read. The edge fetched the events again, but every stop exited with 4, so the runbook never let the disk go.

**Cause.** Without its label the file might have had any events of any edge.

**Fix.** A stop asks whether anything is missing instead. The file counts for nothing once the edge, and each edge that it backs up, has every event from its first, or from the oldest that it has room for.

**Cost.** Two fields, from feature version 7. Below that, or beside a gap from another cause, the stop still exits with 4.

**Test.** `TestAVolumeThatNeverReadsHoldsUpAStopOnlyWhileAnEdgeLacksEvents`.
