# An edge in doubt forgot which ids had ended

A known issue since [endings](../endings.md) were designed, which `TestKnownIssueAnEdgeInDoubtForgetsEndsPastItsMemory` showed.

**How it showed.** Past about 420,000 ended ids for each GiB, an edge in doubt kept no more endings. A late copy then brought a released id back, and a session could regain one with its revision.

**Cause.** No fixed memory holds ends without limit, and the design chose to forget, so as not to turn a power loss into an outage. A wrong answer is worse than a refusal.

**Fix** (`edge/endings.go`). The two readers of endings need different things.

- *A late copy* needs every end, but only while one is to come. So while a present or former backup is unread, every end is kept. New ids are refused with `resource_exhausted` once endings take half of the
  budget, and lost sessions and releases of unknown ids at three quarters. Renewals, changes and releases of live ids go on. The refusal names the backup, and ends when that is read or retired, or with `fence end`.
- *A session that regains an id* can come at any time of the doubt. With every copy read, the edge still stops keeping ends at an eighth, but notes that it has (`Record.ForgotEnds`). From then on it
  regains no id of which it has no trace, and answers `data_loss`, which is true.

**Set aside, by reasoning.** Refusing admits in every doubt needs no flag, but a busy edge would stop minutes after each power loss, with both backups up. Refusing the late copy loses confirmed reservations.

**Cost.** With a backup away, an edge in doubt stops admitting after about 1.7 million ends for each GiB: nearly four hours at 125 a second. Otherwise, after 420,000, sessions whose records were lost cannot be regained.

**Tests.** `rig/many_ends_test.go`, in which both fail without the fix.

**What is left.** A backup that has been read, and is then put back to a snapshot with records that nobody else had, is a copy that the edge did not wait for.

## A second loss forgot that ends were forgotten

A model tester of the core (`second-loss-regains-forgotten-end.py`) cut the power again during such a doubt, and regained 50 of 50 released sessions. A new incarnation cleared `ForgotEnds`, and a merge did not take a copy's.

The flag now passes to the next incarnation, from its own log or from any copy, unless the doubt in which it was set had ended. After that the extents show that those ids have ended. It is taken before the copy's reservations, and from a partial copy too.
The cost is that no lost session can be regained in the second doubt either. `TestASessionDoesNotRegainAnIDWhoseEndIsForgotten` has a power loss and a lost disk, and both fail without the fix.

## A backup that had been read was unread again after a restart

The same tester saw new ids refused for a copy that had been merged, since its backup was down when the edge's process restarted. Who had been read was only in memory. It is now in the log (`Record.Read`), written after the merge is synced,
and cleared by a new incarnation or when that backup shows more. `TestABackupThatWasReadStaysSoAcrossARestart` fails without it.
