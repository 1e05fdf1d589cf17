# False rejects while edges are dead

## The problem

With every tenth of 400 edges killed, `steady` has no false reject for 8 s. Then they grow: 151 in the first 20 s, and 666 in 35 s (seed 1).

## The wrong guess

The guess was slack: an edge may hold a tenth of a link unused, and it takes that to its grave. The cure would be to park less on links that are filling.

To test that, I replayed the clients' record with a second figure for each link: its fill if releases sent to a dead edge are not counted. The judge
counts them, since a reservation stops being live when its release is sent.

| Links | False rejects | Fill, as judged | Fill, with what the dead edges still hold |
| --- | --- | --- | --- |
| Eight with 2 to 8 sharers | 102 | 93.3-94.8% | 99.3-99.9% |
| One thin gateway with 100 | 49 | 94.3% | 95.9% |

All 151 were on links that were at least 95% reserved as far as any node could know. Parking less slack could not have made one of them a true reject,
and on the eight it could have freed 0.7% of the link at most. So the policy was left alone.

## Why nothing else is safe

The bandwidth belongs to reservations whose release never arrived. Another node could take those releases, but it cannot tell a dead edge from one that is cut off,
has had the release too, and has admitted something else in its place. The fourth promise forbids exactly that.

A fence is a like case: `faults` has from 5 to 320 false rejects behind its two, by seed. The release of a restored reservation frees nothing, because it may be a repeat
of one that the lost disk had taken and spent again. I did not separate slack from releases there. On real processes one fenced link had from 17 to 67 in runs of the same trace,
so the slack that an edge happens to hold when it loses its disk probably does count.

The remedy is an operator's: restart the edge, or end the fence.
