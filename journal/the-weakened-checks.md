# The checks that had been weakened

A model reviewer of 0.7.0 listed the checks that had been loosened around a fault. This is what became of those in the simulator.

| Check | Now |
| --- | --- |
| Chaos cloned no lone member on a trusted disk. | It does again, since such a member waits for every node. |
| The simulated operator issued new folders to machines that could not learn the plan. | It issues none. |
| A trusted log may go back only if home has heard past it. | That stands. Without a witness the edge forgets, which is a [known issue](../docs/concepts/limits.md#a-trusted-disk-does-not-go-back) with a story of its own. |
| No member stays dark during a first founding. | That stands, for a listed wait. Without the restraint, 3 of 900 seeds are `stuck`. |
| One session of each edge may give way in vain. | Only before `finish-upgrade`, or beside a group of several classes. Both are listed. |
| No check that an ended reservation stays ended, after a break of a run from an earlier release. | The check is on. Such an edge now refuses to admit that run's lost reservations again, and only that refusal is excused. 1,000 seeds from 97,000,000 pass without the excuse too. |

## Planted bugs

Three rules had lost their planted bugs when recovery was rebuilt. Each has one again, and each is caught.

| Bug | Caught as | By |
| --- | --- | --- |
| A copy with a gap is whole. | `false-copy` | Chaos, in 37 seeds |
| What a refounding's fence keeps need not fit. | `unbacked-quota`. We had expected `over-granted`. | A story |
| No witness speaks against `init`'s folder. | `early-reclaim` | A story |

Two planted bugs take out several guards at once, since any one guard prevents the harm. We took each of those five guards out alone, and unit tests of the core failed every time.

## Cases that had come to prove nothing

Five cases on real processes stopped in their set-up. Four send a Reserve with no date just after a lost disk, and one wants backups with no room to read as caught up.
[Their replacements](../experiments/cases/README.md#other-set-ups) run the same scripts and change only that step. All five show their bug on 0.7.0, and hold on 0.8.0.

Three cases of older bugs had stopped in the same way, and hold with a date, a larger disk, or old bytes written into the same files.

## A second reading

A model tester who had not written the replacements read all five, and ran the two about calls on both versions. The wrappers change only the set-up, and every verdict is the original's.
But `removed-video-stays-booked-dated` had come to hold by accident. It needs the edge to reject a removal, which [now fits beside the fence](renewing-in-part.md).
`removed-video-stays-booked-on-full-links` replaces it: another edge fills the links, and the case proves nothing unless the removal is rejected. It shows the bug on 0.7.0, and holds on 0.8.0.

Another model tester read that case and the three of older bugs, and found each as strict as its original.

| Case | On the version that had the bug | On 0.8.0 |
| --- | --- | --- |
| `removed-video-stays-booked-on-full-links` | 6,064 kbps stay booked. | 64 do. |
| `old-max-ttl-outlives-dated` | The link waits 33 s. | It waits 5 s. |
| `put-back-by-region-unnoticed` | 1,070 Mbps are live on 1,000. | 940 are. With `put-back` left out 1,710 are, so the nodes do not notice by themselves. |
| `whole-copy-skipped-on-a-larger-disk` | 85,970 of 100,000 are lost. | None is. |

The last waits until the backup reads as caught up, which now means whole, so on 0.8.0 it no longer strikes during the refill. Three runs that lost the disk before that, on both sizes of disk, lost nothing either.
