# Trying the held breaks

A model tester attacked [the rules for twins](holding-a-break-up.md) and [the sounding of home](bugs/a-leader-acted-without-hearing-home.md) on real processes, for about 35 minutes. "Before" is 205f613a.

## Finds

| Find | Before | Now |
| --- | --- | --- |
| [Replacing a running leader fenced its pair](bugs/replacing-a-running-leader-fenced-its-pair.md), and could lose an admit | Showed too | Fixed |
| [An original evicted its waiting copy](bugs/an-original-evicted-its-waiting-copy.md) | Held | Fixed |
| [A silent standby was called paired](bugs/a-silent-standby-was-called-paired.md) | Held | Fixed |
| [A damaged old half evicts a successor that was off](bugs/a-damaged-old-half-evicts-a-successor-that-was-off.md) | Held | Open |

## What held

Six storms struck a loaded pair 426 times, with one or two overlapping faults: cuts in one direction or both, pauses, crashes, stops, power losses and lost disks. They covered both values of `trust_disk`, and two mixed 0.9.0 with this build and then finished the upgrade.
None of 65,698 admits was lost, no release was undone, nothing was fenced, and the pair was always whole within 6 s of the repair.

After the fixes, three more storms replaced a half 95 times, while the old machine ran on, was paused, or booted sound, damaged or as a copy. The old machine always exited, and nothing was lost or fenced. Before them, three of four such storms had ended in the first find. 478 chaos seeds with pairs, from 290220000, passed too.

Of 32 earlier scripts for pairs and twins, 23 held. Eight show known issues, on both builds. One refills a standby on a nearly full disk, and failed two of four runs on each build. We did not find out whether the log could have fitted.

## How long answers stall

The standby is frozen. A proxy adds the round trip to home, and the same among home's members, so a commit takes two. These are the medians of five tries, in seconds.

| Round trip | Before | Now | Before, if home's leader freezes too | Now |
| --- | --- | --- | --- | --- |
| None | 0.40 | 0.40 | 0.4 | 0.4 |
| 50 ms | 0.50 | 0.50 | | |
| 100 ms | 0.58 | 0.60 | 1.5 | 1.1 |
| 170 ms | 0.70 | 0.91 | 1.6 | 3.0 |
| 250 ms | 0.90 | 1.26 | 2.2 | 3.4 |

So the sounding is free until a commit takes 0.2 s. At 250 ms the stall passes a second, and callers got `unavailable` in five of five tries, against none before. The tries with an election vary by up to 3.5 s. While home is away, both builds stall until it or the standby returns.

A start is 2 s slower if both disks are lost, or if one is lost and the other has had an untrusted power loss. A blackout, a takeover and a refounding take as long as before.

## The models

No model had the sounding, so `standby` now has it. That showed one rule which the code keeps and nobody had written down: the boot mark must have a sounding's version. Otherwise a resumed leader uses that version again to drop its standby, and an admit is lost.

The rules that hold a break up only take steps away from `standby` and `ceding`. No model has the ages of disks, where two of the four finds lay.

## Second reading

| Change | Verdict |
| --- | --- |
| Seven tests of known issues became ordinary ones | They are as strict, and most assert more. The wiped old half's story passes only with its old timing or a shorter pause: 10 ms later it still fails. |
| Two stories gained a hang-up | Sound. The old variant stays, and the planted bugs are caught. |
| Two planted quotes changed | They plant the same bugs, which are caught. |
| Chaos excuses fewer breaks after a declaration | It is stricter. |
| A wiped old half beside a paused successor was listed as a limit | It is a bug. A limit is what no fix can change, and here a start could wait in both histories, or go by the certificate's date. It is a known issue again. |
| An idle edge has 1 s to seed a backup, and no longer 7 | It is stricter. An idle edge syncs five frames in 40 s on both builds, so only the timing had moved. |
| The takeover test strikes only a leader that its standby names | Sound. It narrows the choice of a target, and no check. |

**Seed 280110655** was the checker's error. We replayed it on the build that failed. Both backups had been sealed and refused the superseded leader's frame, and the standby took it after its last word, so no start could know of it.
The checker now holds a break to what the other half had at its first answer after the start's number, to all that it has shown since, and to all that a paired leader has confirmed. The seed then passes, and the planted bug for that rule is still caught, in seven seeds.

One of our own fixes changed a test. With the bug "home checks in a half whose number it has given to the other", its story now ends as `needless-break` and no longer as `stuck`, so the list names that. The story is unchanged.

## Leads

- A half whose clock is not trusted shows its log but cannot start. If that log is the best, the other half seems to cede to it again and again. We only read this.
- A leader that has just resumed drops a silent standby without sounding.
