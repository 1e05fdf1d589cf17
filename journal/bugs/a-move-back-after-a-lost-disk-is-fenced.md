# A clean move back to a machine whose disk had failed was fenced

**Found by** a model tester, on real processes (`move-back-is-fenced.py`).

**How it showed.** A busy edge lost its disk on a machine that was not rebooted, and was replaced on another. Later it stopped cleanly and went back. It started in doubt, and with a new folder it lost its events.

**Cause.** The boot mark still named the last frames of the lost disk, which no backup had got. A closed log was believed only if it held all that the mark names.

**Fix.** It is also believed if it knows the marked run, and is of a later incarnation (`Lineage.Follows`). That incarnation began in doubt because such frames might be missing, and its log keeps that doubt wherever it starts.
The mark names only runs that could admit, so a run that followed the closed log has its incarnation or a later one, and still speaks against it. So does any run that the log does not know. The backups and stewards confirm the proof as before.

**Test.** `TestAMarkOfAnIncarnationThatAClosedLogHasReplacedIsNoEvidence` fails without it.

**Cost.** None.

**What is left.** The move is still fenced if the log has never heard of the marked run, or has forgotten it after 1,024 others. Rebooting the machine first avoids that.
