# The long sweep's failures of the books

[The long sweep](a-long-sweep-of-version-6.md) left seeds in which ledgers differed, or a class or a deputy held too much. Each was traced on the commit where it failed.

## A member that lags, and no witness

Seeds 6103740, 7040995 and 7085956, and later 8012487, failed under three names for one cause. Four of a steward's five members were put back. The fifth lacked the last one to three entries, since a busy leader sends them at once only to a majority.
In 7040995 the only edge that had heard of the lost entry was put back too. In 7085956 the entries held a deputy's repayment, and its root was put back with it.

That is the known issue of a member that lags and vouches for the others. Chaos promises a witness for such a fault, but only one of its two callers asked for one that is ahead of the members that stay. Both now do.
Skipping the fault would test less, so it waits up to 200 ms for a witness. The two seeds then strike 58 ms and 8 ms later, and pass. They met a known limit of the product, which still stands.

## A new limit's copy

In 7051798 a link was removed and added again within 40 ms, which gave its limits new ids. A new limit starts with a copy of each edge's quota of the link, and one copy was more than the whole limit.
The edge held it as slack until its next review. That did no harm, since the line also said that the limit drains. But a statement that had been overtaken gave its totals and not that word, so an edge could spend the copy.

Quota that comes on a draining line now marks its share as draining in any order, and what is not in use goes back in the same step.
Teaching the checker that a draining share is no slack would have passed the seed, and left the overtaken statement to chance.

## A late forfeit on a split link

In beabc864 8054944 an operator freed a dead edge's quota at all three stewards of a link. The edge came back, heard that from its dealer, and admitted on new quota. Another steward's word came 0.1 s later, and ended every reservation on the link, the new ones too.
A forfeit now ends only what needs that steward's quota. The edge admits nothing of that kind before it has heard from the steward, so no later admit can be among them.

## The float of a split link

Each steward withheld up to 2% of the whole link after an election, so three froze 6%.

| Way | Why not |
| --- | --- |
| 2% of what each steward has | What is withheld stays while the loans move, so the sum has no bound below 2% for each. |
| The root lends the float too | Lowering a deputy's part needs an exchange of its own, with cases for every refounding. |
| **An equal part for each steward** | Built. A moved link floats half as much, and a steward that is added while something is withheld can add its own part. |

Two readers also overlooked what is withheld. Giving way counted it as room for the stranded. `retire`, `fence end` and `status` took an edge whose only grant may have been lost to hold nothing.

## Trust that was withdrawn

Chaos spared every disk whose trust had been withdrawn while most of one of its stewards had missed that, and so a steward's only member for ever. Only the replicas in an image from before the withdrawal need sparing,
since [nothing tells those from a blackout](the-last-losses.md#trust-that-was-withdrawn). Later images, an edge's own log and the clone of a lone member are now faulted like any that are not trusted.

## A planted bug that a second guard hid

*A replica stays below the highest term that it heard* did help the deposed leader in its story. But the first edge to ask that leader had heard a later promise, so the ledger voided itself, and the story took that for a correct refusal.
The edge that asks now misses the election too, and the bug shows as `over-granted` in each of three seeds. The story also demands that the steward goes on afterwards.
