# A replaced half that ran on broke its pair

Chaos seed 701500935 ended in `needless-break` at 0d1f05f0, once in about 17,000 seeds with pairs.

**The history.** One half had lost its disk, and told the other so. That other half was replaced, and its old machine ran on. The empty half broke, led, and paired with the new machine, all within 150 ms.
Home knows only a half's id, so it now took the old machine for a holder, and gave it a number. That machine could only break. It should then leave the edge to the other half, but it still had that one's word that it had no log, which a late message had just repeated.

In the seed the leader took a later number 7 ms before the verdict, so the break could not check in. With other timing it would fence the edge. No link is overbooked either way.

| Option | Verdict |
| --- | --- |
| Look again at the other half's word just before the break is concluded | It would have saved this seed, but only narrows the race. |
| Have a break wait for a word that the other half has sent since the number was given | It should close it, and delays every break of a pair by up to a beat. Not built: it changes a pair's start, and was found too shortly before the release to be modelled and swept. |
| Excuse it in the checker | No. The break is needless. |

**Fixed after 0.9.0,** by the second option. A start that is about to break begins a new shift, so only a later word counts. That costs one round trip between the halves, and not a beat. `TestAReplacedHalfThatRunsOnDoesNotBreakItsPair` is the known issue's story.
Seed 77100419 of 0.9.0 had the same cause: a word that the standby had no log reached the old machine about half a second late, when that standby had long been paired.

## One that only looked the same

Seed 701702199, at 4531f34a, had the same message. There the old machine took its number while it was the only holder, so it was right to break. A slow backup then held it up for half a second, in which the new machine took a later number and paired. The verdict came after that, and could never check in.
Both of the checker's rules for a pair's break now leave out a start that a later run has overtaken, as its rule for backups' copies always did. `TestAStartThatHasBeenSupersededBreaksToNoEffect` failed before.
