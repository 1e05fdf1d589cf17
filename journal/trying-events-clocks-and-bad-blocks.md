# Trying the fixes of events, clocks and bad blocks

A model tester that had not written them attacked three fixes on real processes: [events on any disk](events-on-any-disk.md), [what the time was](what-the-time-was.md), and [bad blocks](bugs/one-bad-block-failed-hundreds.md). Six finds came from reading the code or from short scripts, and one from a soak. Each held with its trigger left out.

## What it found

| Find | In 0.9.0 |
| --- | --- |
| [Peers that were frozen lengthened a lease](bugs/frozen-peers-lengthened-a-lease.md) | Yes |
| [A volume that gave way at once reached no backup](bugs/a-volume-that-gave-way-at-once-was-not-lent.md) | Yes |
| [An entrusted volume passed for surplus](bugs/an-entrusted-volume-passed-for-surplus.md) | It loses the events sooner |
| [One dropped sync lost a volume](bugs/a-dropped-sync-lost-a-volume.md) | Yes |
| [A lead that was out of date freed room early](bugs/a-stale-lead-freed-room-early.md) | Yes |
| [A reader waited too briefly for a lender](bugs/a-reader-waited-too-briefly-for-a-lender.md) | It borrows nothing |
| [An unused bad block hid a running backup's copy](bugs/an-unused-bad-block-hid-a-running-backups-copy.md) | Yes |

All seven are fixed. An attempt to [keep a full disk's renewals](events-on-any-disk.md#renewals-in-volumes) failed.

## What held

- A soak confirms up to 260,000 changes in a run, while disks fill and nodes are killed, stopped and paused. One reader follows, and another begins at the end. Its first three seeds gave the second find. After the fix, twelve runs lost nothing, with and without a standby, with both values of `trust_disk`, and among nodes of 0.9.0.
- A full edge with no standby kept all of 300,000 events at about 55,000 a second, also through a crash. I had expected its backups to fall behind.
- A cluster went from 0.9.0 to this build, back, forward again and through `finish-upgrade`. An edge then went on alone through two losses of power and a crash, lost its disk, and had its new one filled. A reader got all 490,100 events.
- When the other clocks joined a fast one for the first time, its room outlasted the stated expiry. It did so through a crash, a clean stop and a loss of power too.

## The tests that those fixes changed

| Test | Verdict |
| --- | --- |
| `TestOldVolumesGiveWayToTheLog` | It is as strict. The backups now lend what gave way, so the story must take their volumes to see a gap. A new test has the other case. |
| `TestASilentKeeperIsRetiredAtOnceOnlyIfEveryLogIsElsewhere` | It is stricter. Its edges had no stage, which no real one lacks. |
| `TestADiskThatIsLostWhileItsEdgeGoesOnAloneLeavesAFence` | It is as strict. Backups in reach now keep the admit, so nothing would be lost without the wider cut. |
| `TestNodesThatArePutBackFollowLaterMachinesThatStillLead` | The old one was wrong: with 2 s more, it has no leader in any of its four runs. The new one checks later. But no story is left for that history with a long `max_ttl`. |
| `TestKnownIssueASnapshotFromBeforeTrustWasWithdrawnGoesOnAlone` | It is stricter, since it asks for a worse breach. |
| `TestClocksThatAllJoinAFastOneEndNothingEarly` | It is stricter than the known issue that it replaced. That entry went too soon, as the fifth find shows. |
| The planted bug of the forgotten lead | It removes the same protection in its new place, and names the same test. Nothing is planted in the lead that the log keeps. |
| `expectEveryEvent`, and the keyed fields in the test of a slow reply | They ask for the same. |

Two statements became weaker. The manual now says that a reader may begin again after one lost disk, which loses nothing and which the fixer found to be true of the old code. It also excepted a freeze of an edge and its peers from the lease, which is now narrowed to a boot with a wall clock that is behind as well.

## Leads

These were only read, except the last.

- `retire` stops waiting for a standby's volumes once they are two hours older than the leader's newest. Two small disks and small backups could lose unread events in that way.
- If a flood's abridged volume fits the disk and its whole one does not, the whole one is offered to no peer.
- A full edge cannot pass volumes from a former backup to a new one.
- A bad block in a volume costs the whole volume where no peer has it. One in a log that was set aside as damaged stops its salvage.
- A leader whose disk filled 2 s after its site was cut stood down, and the pair answered nothing. With 8 s between the two it went on.
