# What chaos found in pairs

[The long sweep](a-long-sweep-of-version-6.md) left several kinds of failure at paired edges. None of them had lost a reservation that the guarantees cover.

| Seed | Check | Whose | Cause, and what was done |
| --- | --- | --- | --- |
| 6098991 | `unmirrored` | Pair | A leader erased its standby's log while it called itself paired. It now unpairs with that frame. |
| 6076615, 6100611 | `stuck` | Pair | A frame that the leader's last process had lost reached the standby late, and no frame could follow it. Such a stream now ends, and the log is refilled. |
| 6115695, 6062427 | `stuck` | Pair | A standby believed whichever message came last. An overtaken one made it call itself unpaired, or depose a sound leader. It now orders them. |
| 3, with tiny limits | `no-backup` | Backups | An overtaken refusal named an end that the tail had dropped, so the refill began again, for ever. The edge now asks once more before it believes that a copy has gone back. |
| 8025595, 8031911 | `bad-events` | Events | See below. |
| 7001519 | `hidden-loss` | Start | Two machines with one id broke in the same nanosecond, and a break is named by its time. The run's random id now adds up to 1 ms. |
| 7119031 | `shortened` | Clock | A standby took over after a freeze that its clocks did not show. The log's time proved the clock to be behind, but it stayed trusted. It no longer does. |
| 7113767 | `lost` | Checker | A deposed leader answered `overloaded`. The checker filed all that it knew of the id under that leader's position, and so took an admit in a lost tail for an older one. |
| 7069679 | `usurper` | Checker | The news came from an edge, and the receiver's plan allowed stewards only on steward machines. It was right to drop it. |
| 6110451 | `needless-break` | Checker | A leader left a replaced machine behind, and the checker excused only its replacement. |
| 6080559 | `needless-break` | Start | The boot mark named a frame that a takeover had dropped. 0fab8db7 had already fixed that. |

## One sequence for two events

A deposed leader's log ends in events that nobody was shown. Its successor gives their sequences to its own. If the successor's log is then lost, the edge may break from the old one.

| Option | For and against |
| --- | --- |
| Sequences leap at each takeover. | Every reader pays at every takeover for a double fault. It also misses a standby that has a frame which its leader lost. |
| Home records where the logs parted. | That is exact, but a refounding forgets it. |
| **The log says which events are unconfirmed.** | It costs a note of 11 bytes in a paired edge's frame. A break from a log that was left behind begins its leap at the first such event. |

No log can say whether its own last frame was confirmed. So such a break can give that frame's events again under new sequences. The reader is told that the old ones were undone, as with any lost tail.

## The wrong guesses

We first blamed the pair's patch for seed 3, and set it aside. It had only shifted the run's course.
I then thought that the faster backup's pace pushed the slower one out of the tail. A change for that left the run exactly as it was, and was dropped.
The patch itself ended a stream at the first refusal that fitted no frame. Seed 9006763 showed that such a refusal may only be late, so it now takes two.
