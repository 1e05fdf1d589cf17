# Trying the starts

A model tester attacked [the fixes of starts](asking-all-who-may-know.md) on real processes, beside 0.9.0, and read the tests that they changed. No other helper has read the fixes below yet.

## What broke

| Find | In 0.9.0 | Now |
| --- | --- | --- |
| [A declared half fenced its sound leader](bugs/a-declared-half-fenced-its-sound-leader.md) | Held | Fixed, unless the leader has restarted since |
| [A refill stuck beside the old log](bugs/a-refill-stuck-beside-the-old-log.md) | Held | Fixed |
| [An unfinished start shut the next run out](bugs/an-unfinished-start-shut-the-next-run-out.md) | Lost as much | Fixed |
| A cut-off untrusted pair stops if its standby is stopped and started while its leader is down | Held | A known issue |
| A break passes over a stopped backup that is silent again (simulator only) | Lost as much | A known issue, and no longer a limit |
| With steward machines, a lone edge ships nothing below feature version 9 | Lost as much | A limit of the upgrade, which the manual had left out |

**The stopped standby stays so.** At its stop it cannot know whether a reboot follows. If it went on following with that note on its disk, a snapshot from the stop would take over without what was confirmed since, and with no fence. Only the leader could tell, and it may be the one that is lost.
Writing the note only if the leader fell silent without hanging up would bring the fence back for a leader that crashes and is then rebooted. Undoing the note trades this wait for that fence, which ends sessions after the cut is over. The sentence that excused it has left the guarantees.

## What held

- Five storms of 170 s on a pair with 40,000 reservations, on trusted and untrusted disks, after the fixes above. They had 232 faults: halves that were restored and declared, wiped, paused, powered off, and crashed in their refills. None of 30,000 admits was lost, and nothing broke. The last two also checked 5,900 releases.
- A lone edge that ships to backups of 0.9.0, with no steward machines. It then lost its disk and started as either release, or kept its disk and went back to 0.9.0.
- Two more storms, with 59 faults, in which each process started as 0.9.0 or as this release by lot, and the upgrade was then finished. None of 9,000 admits was lost, no release was undone, and nothing broke.
- A refill with 0.2 or 1 MiB free, where the book had at most doubled.
- The stopped standby's story with `SIGUSR2`, and on trusted disks.
- 200 chaos seeds of going on alone, and 249 of 250 with pairs.

## The second reading

| Change | Verdict |
| --- | --- |
| `RandomFaultsLoseNothing…` excuses a silent stopped backup | That is a real loss, and now a known issue. The excuse was too wide: it went by whether the search had heard the backup, and it covered one that had been given up. It now covers only a dark backup that was fed before it stopped, and passes so. |
| An overtaken start is held to the copies at its seal | Sound. It can never check in, and its successor is judged in full. |
| An unfinished refill is no whole log | Sound. No start can read it, and the log before it counts. |
| `heardOtherHalf` | Stricter for a half that answers. But it allows any break by a leader that hears of a declaration, which hid the first find. That is still so, and only a scripted test covers it. |
| Both `AStoppedBackupGetsNothing…` tests | They demanded the loss that the fix ends. Their successors demand that the copy is fed and not counted on. |
| `…PartOfARefill…` | As strict. It demands the exact log that the half had, and no loss. |
| The deleted replay of seed 800025297 | A new plot changed that seed's history, but the gap in chaos was not closed. Its sentence is back in the known issues, with no replay. |

Seed 824000193 is [a call that lapses beside a cushion](bugs/a-restored-call-lapses-beside-a-cushion.md), and has nothing to do with starts.

## Leads

- Seed 852000295 ended in `needless-break`, with and without the fixes above. A leader's clone took the word of the standby's replaced machine, which was empty, and broke while the real standby had the whole log.
- A run that learns late that its log is old insists on its own break, and `OtherLog` then does not ask the other half, even if that is the witness.
- A takeover in the midst of a refill rewrites the log, and so needs room for up to three.
