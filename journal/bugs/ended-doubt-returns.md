# A doubt that had run out came back

Found by a model tester of the core (`ended-doubt-returns.py`). After a power loss whose doubt had run out, `max_ttl` was raised to four hours. The next clean restart put the edge in doubt for all that time, with nothing fenced.

Until its stewards have checked it in, a run takes the end of its doubt from the present plan, since a wiped node may not know that `max_ttl` was once higher. It did that at every start, however old the loss.

The log now notes that the doubt has run out for a run which every steward had checked in. After that only a steward's own fence can reopen it.
Forgetting the loss altogether was weighed and dropped: a wiped node with an old plan may have yet to meet a steward that holds such a fence.
A raise *during* a doubt still prolongs it, because the edge cannot tell that from an old plan catching up. `fence end` ends it.

`TestADoubtThatHasRunOutDoesNotReturnWithALongerMaxTTL` failed before.

Reading this showed a slip in [endings](../endings.md). Once the doubt had ended, an edge looked for lapsed ids only if it had merged a whole copy, so an id that was dropped from a partial one could be admitted again at once.
`TestAnIDThatIsDroppedFromACopyThatWasNotWholeStaysDead` shows it.

## A raise during the doubt

The edge can tell after all. Once it has the newest plan that it has heard of, and has heard the fences of every steward in that plan, it knows all that an earlier incarnation could have promised. It logs that (`Record.Bounded`),
and from then on only a steward's fence moves the doubt's end. `TestRaisingMaxTTLDuringADoubtDoesNotProlongIt` fails without it. A raise that comes before then, as while a steward is away, still counts, which is safe.
