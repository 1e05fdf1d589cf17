# A copy that was shut out still counted as restored

**Found by** a model tester, on real processes (`shut-copy-reads-as-restored.py`). An attempt to fix [another bug](reopened-doubt-undoes-releases.md) caused it.

**How it showed.** A declared doubt ran out by a snapshot's `max_ttl`, `refound` reopened it, and a late backup brought 90 live reservations. None was restored, and a regain gave `not_found`.
`status` said that the restored log reached the loss, and after `fence end --keep-restored` a link of 1,000 Mbps had 1,900 promised.

**Cause.** When such a doubt ran out, the log shut out what copies held of earlier incarnations (`Word.Shut`). A merge dropped their entries, and still took their extents.

**Fix.** The shutting-out is undone. Leaving the extents out would have corrected the answers, but still dropped every live reservation of the copy to keep out the released ones.

**Tests.** Both stories of `TestALateBackupRestoresWhatADeclaredDoubtThatRanOutHadLost` fail without it, and so does `TestALateBackupThatIsReadFirstOutlastsTheCopyOfAReopenedDoubt`.

**Cost.** The other bug is back: such a backup restores released reservations too, as `unconfirmed`.

## After an upgrade

An [old doubt](upgrade-forgets-releases.md) still shuts copies out, and `status` counted those as restored too. That was shown in the simulator, on folders that cadb773 wrote.
A merge now takes no extent of an incarnation that the log has shut out (`takenOf`). `TestACopyThatAnOldDoubtShutsOutDoesNotCountAsRestored` fails without it.

## The late copy first

**Found by** a model tester, on real processes (`old-doubt.py`). Such an edge lost its disk again and read the late copy first. The other copy then dropped 90 reservations, and `status` still said that the restored log reached them.

**Cause.** The extent was taken before the log had learnt of the shutting-out, and an extent only grew.

**Fix.** A copy that is the first to shut incarnations out replaces the log's extents of them with its own (`yieldTo`), so both orders give the same time.

**Test.** `TestALateCopyThatIsReadFirstCountsOnlyUntilAnOldDoubtShutsItOut` fails without it.

**What is left.** The late copy's reservations are still dropped, and give `data_loss`. If the edge stops in the middle of that merge, the old extent stands until the backup, which `status` names as unread, is read again.
