# Classes: each limit is one more link

## The problem

A 64 kbps emergency call on a link full of television was refused. A class's `up_to` has to hold across all edges without any of them
asking, and the call has to be admitted on its first try at an edge that is cut off or has never sent one.

## Two ways to escrow a limit

Both were weighed on paper, and only the first was built.

| Design | For | Against |
| --- | --- | --- |
| **Nested.** Each limit is escrowed like a link, and a request takes quota of the link and of every limit that binds it. | The ledger's checks, fences, horizons and the policy apply unchanged. A link's own safety never rests on classes. | With three classes television decides on three shares a link, and a refill can carry three lines. |
| **Disjoint.** The link is cut into pools, 90% for all, 8% for calls and up, 2% for emergencies. | Television touches one pool, so it is no chattier than today. | Changing a limit moves capacity between pools, and one may rise only as another has drained. A mistake there overbooks the fibre. |

The nested one costs less than I feared, because only one of a link's shares is tight at a time. In the core a Reserve and Release with three
classes took 1,091 ns where plain ones took 967 (`BenchmarkReserve`, one run). Without classes there are no limits, and nothing is added.

Limits have ids of their own from 2^31, outside `Plan.Links`. In that list every loop in status, metrics and the judge would have had to skip them.

## A limit added under load

A new ledger entry starts empty, so it would hand the whole limit out again on top of what is already admitted. I considered three cures.

- Fence the limit until every edge has claimed its use, as after a refounding. One dead edge then stops television on the link for hours.
- Let edges claim their use as they learn of the limit. An edge that is cut off is then not counted at all.
- **Copy the link's quotas and fences into the limit** (kept). That over-counts, so the limit may start by draining, which takes one round trip.
  A silent edge stays counted at its full quota.

That left one hole. An edge with the old plan could take a further grant of the link and spend it on television. So a statement names the
steward's newest limit, and an edge that does not know it takes nothing until its plan arrives. Editing the list of classes makes a new limit
only where the old one [would bind other reservations](bugs/new-class-blocks-renewals.md).

## The standby

Nested limits leave the band free at the steward, which is no use to a cut-off edge: television there can eat all its slack of the link. So each edge
keeps a standby of each band, and the policy sees it as used.

- The whole band, shared evenly, would strand it when calls are uneven. With bands of 8% and 2%, calls at one edge would be refused at 90%.
  So standbys total at most 2% of a link, and at least 128 kbps an edge where the band allows.
- A standby shrinks as its own classes use it. Where calls are steady it costs nothing, and the ordinary policy keeps their slack.
- It is needed on every share that binds the class, not only on the one whose band it is. My first sketch kept the call band only on the call
  limit, and television could then still take the last of the link's own share.
- A request that fits its standby skips the policy's shedding.

In `primetime` at 400 edges, 2,653 of 2,653 emergency calls and 128,356 of 128,361 calls were admitted.

## Groups needed no design of their own

A limit is a share like any other, so a group is charged on it at the highest rate among the members that it binds. One case is not obvious. A new
member needs no quota, but the members that it joins may have expired under an epoch that was reclaimed, and not yet been freed. It is refused
while use exceeds quota. The simulator found another: extending a restored member did not look its group up, so it was charged in full and never freed.
