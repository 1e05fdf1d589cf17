# A replaced edge was not served after a refounding

A model tester found it on real processes. Its script was lost, and we found two causes.

## The steward took itself for a cluster of one

This was a regression of the last fix in [cluster-of-one-is-put-back.md](cluster-of-one-is-put-back.md), and repeats on real processes.

**How it showed.** One of two edges was in doubt when the other died. The stewards were refounded on the first, and `fence end` freed the dead one's quota. Its replacement was not checked in until the doubt ended, and the first edge only renewed.

**Cause.** The guard spared a refounded ledger only while that named another edge, and `fence end` had removed the last such fence.

**Fix.** A steward that was refounded after its edge's latest start without proof is spared too. It cannot have gone back with that disk, and it has fenced the doubt.

**Tests.** `TestAStewardThatIsRefoundedOnAnEdgeInDoubtServesAReplacedOne` fails without the fix. `TestADoubtThatBeginsAfterARefoundingHasNoWitness` holds the guard for the other order.

**A wrong guess.** We first compared the founding with the disk's birth. That outlasts a power loss on an untrusted disk, which is what a put-back looks like.

## The inquiry took no word from an edge that had served

**How it showed.** A steward was refounded on the last steward machine while most nodes were dark. The edges that had served were served again, and a replaced one waited for good.

**Cause.** A new generation has no bars. The newcomer asked the others before they had ended their own inquiries, heard of none, and so needed most nodes.

**Fix.** A node that has served, and has no bar, answers with the least one. It goes by that word itself. That was [too wide](later-edge-vouches-for-the-original.md) at first.

**Test.** `TestAReplacedEdgeTakesTheWordOfOneThatHasServedAfterARefounding` fails without the fix.

Neither fix changes a format.
