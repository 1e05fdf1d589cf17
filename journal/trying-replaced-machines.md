# Trying the fixes for replaced machines

A model tester who had not written [those fixes](a-name-is-not-a-machine.md) tried them on real processes, and read the tests that they changed.

## What was found

| Find | In 0.9.0 | State |
| --- | --- | --- |
| [Two replaced halves that boot together evict the new pair](bugs/two-replaced-halves-evicted-the-new-pair.md) | Yes | Fixed |
| [An old machine stays while its successor leads home](bugs/an-old-machine-never-reached-home.md) | Not tried | Fixed |
| [A `chown` makes an old machine the newer](bugs/a-chown-made-an-old-machine-the-newer.md) | For a single edge | Fixed |
| [A resumed leader spends a grant that it has not marked](bugs/a-muted-leader-spent-an-unmarked-grant.md), from a chaos seed | Not tried | Fixed |
| [A damaged disk makes an old machine the newer](bugs/damage-made-an-old-machine-the-newer.md), from another tester | For a single edge | Fixed |
| [A pairing that is given up names an unsaved frame](bugs/a-pairing-named-an-unsaved-frame.md), from a chaos seed | No | Fixed |
| A late `Ensure` lets an operation pass an earlier one of its batch | No | [Another tester](trying-batches-and-roles.md) fixed it at the same time |
| An old machine takes the edge from a successor that is off | Not tried | A stated limit now. Only the journal had it. |

The first fix had a fault of its own. A deposed leader also hears that its log is out of date, so it waited for a twin, and took over half a second late if the new leader died at once. Two stories caught that. The wait now ends when the half hears its leader.

## What held

- An old machine exited with 3 and left its successor alone when it had been off, paused, cut off or moved, when its disk was full, and when both booted together. We tried a mix of single edges and halves, both values of `trust_disk`, and clusters with and without steward machines. A pair's callers waited at most 0.45 s.
- Two old halves also stayed out of a cluster that 0.9.0 had founded, at feature version 8. We did not run nodes of both releases together.
- We recorded 16 clusters of four edges and two pairs under load and faults, with about 28,000 calls each. In them 55 old machines booted after their replacement, and none evicted it. All but one exited, which led to the second find.
  The only wrong answers were operations out of their batch's order, and the runs after that fix had none. A wait was twice cut short, probably on purpose, since its id was about to expire.
  One pair broke when its leader's disk was wiped just after the two had parted. One stayed unpaired on a full disk, most likely because a power cut undid the harness's removal of its filler.

## The second reading

| Change | Verdict |
| --- | --- |
| `followPair` no longer excuses a pair's other machines, and `checkPairedBreak` no longer excuses a twin | Stricter, and in one case stricter than the limits allow. Four seeds of 5,000 then failed, as the leads below tell. |
| `followPair` takes a standby's excuse only if its leader has the newest run | Looser, and rightly. A deposed leader's log need not have what its successor confirms. The rule for a leader's own excuse has the same condition. |
| `TestAsManySessionsRenewAsFitTheirClassLimit` repeats a renewal | The old test was wrong. On 0.9.0 it also falls one short on 6 seeds of 30, and the promise is for a retry. The new one retries once, only on `QUOTA_ON_ITS_WAY`, and demands the exact count on ten seeds. |
| A planted bug expects `NeedlessBreak` in place of `Stuck` | As strict. Its story is unchanged, and only the first symptom differs. With the fixes here it is `Stuck` again, as in 0.9.0. |
| A scripted history stands for seed 800009067 | It pins the same false alarm, and has a control. It no longer shows that real nodes can reach that history, which only [the seed's story](rare-seeds.md#the-last-sweep-of-090) now says. |
| `TestAHalfsWordThatItHasNoLogLapsesOnceItShowsOne` shows its log by `End` | As strict, since the code now reads that field. |
| The known issue of an edge that was replaced while off became an ordinary test | Stricter, but it left the case of a successor that is off with no test. That has one now. |

## Leads left

- A replacement that is installed from the folder that `init` made counts as the oldest disk, even beside a predecessor that came later.
- A disk that came while every wall clock was ahead passes for newer than its successor, until that time has come.
- An old machine that still runs 0.9.0 asks for no twin.
- A wiped old half can speak for its successor, so that the pair breaks although the successor has the whole log. Chaos seeds 852000295 and 270110503 showed that on earlier builds, and `TestKnownIssueAWipedOldHalfLetsItsPairBreak` scripts it.
  In 270112659, 270112787 and 270113515 an outdated or empty twin takes a number, ends the real half, and then leaves the edge to the other, which breaks. That has no script. We tried no fix for either. Home would have to know a holder's disk, and not only its name.
- An old machine whose `stamp.json` is damaged counts as a copy, and so as the newer one.
