# A long sweep of version 6

The standby, the float, loans and outages had been swept only while they changed, and their last fixes by a few hundred seeds.
Seeds 7,000,000 to 7,151,999 then ran on the core of 6f9f70dc, which 92772400, 47dec655 and f8416815 share. 101 failed.

| Check | Seeds | What is known |
| --- | --- | --- |
| `wrong-way` | 29 | Nine planned outages stranded something, and [one cause is known](outages.md). Eighteen are a false `KEPT`, and two a refused renewal. |
| `unbacked-quota` | 20 | Most seem to be the checker's: see below. One was traced. |
| `unbalanced` | 11 | They seem to be the checker's: see below. |
| `stuck` | 9 | Five wait for a pair. |
| `bad-events` | 7 | A break from a former leader's log shows its unconfirmed events under sequences that its successor used. |
| `needless-break` | 6 | The three that were read have two running machines with one id. |
| `unmirrored` | 5 | A leader erased and refilled its standby's log while it still called itself paired. |
| `over-limit`, `copy-erased`, `bad-hint` | 2 each | Not traced. |
| `lost` | 1 | A new leader, not yet paired, was wiped 7 ms after an admit. It answered that the id may be lost. Why the checker refuses that is not known. |
| `usurper`, `shortened`, `over-granted`, `outlasts`, `ledgers-differ`, `leaked`, `hidden-loss` | 1 each | Not traced. |

## What was tried

**Kept: a class spends only its own standby of a forecast.** Its test failed without it, and the nine strandings pass. A change to the core can also shift a seed's course, so the replays prove less than the test does.

**Undone: two changes to the pair**, which have [since been kept](what-chaos-found-in-pairs.md). A leader unpairs as it sends the frame that erases its standby's log, and a stream that fits no frame of that log is ended.
The five `unmirrored` seeds and three of the five stuck pairs then pass. But seed 3 of `TestPromisesHoldWithTinyLimits` fails with `no-backup`, and we do not know whether the patch causes that or only uncovers it.

**Kept: [changes to the checks on quota](checking-lost-grants.md)**, for `unbalanced`, `unbacked-quota`, `outlasts` and `leaked`.

**Read, and not fixed.** In cdbd1c15 6103740 only disks that were put back knew the last two entries, so there was no witness. In 2ab97657 6104733 `planlog.Hear` seems to drop a change that overtakes the one before, while each gain postpones the sending of the whole plan.

## The wrong guess

We built four large features at once, and expected to clear the sweep afterwards. Its failures now come under 18 checks, so no single fix will clear it.

## Two later failures, after a fence's end

Neither is traced to its cause. In 68771917's seed 8084607, the excess is less than the 31 Mbps that the given-up leader had been granted. That machine was off, so my guess is that the checker still counts its quota.
In 0d64271a's 8076630, the shortfall is exactly two restored reservations that are stranded.
