# The last sweep of chaos seeds

Each sweep ran `headroom sim --chaos` on seeds that had never been run. Replay one at its commit with `headroom sim --chaos --trace --seed N`.

| Commit | Seeds | Failed |
| --- | --- | --- |
| b0a747c6 | 60,000, from 46000000 to 46059999. | 10 |
| 96ec70c5, which has both changes below | 47,500, from 47000000 to 47047499 | 0 |
| c1862c88, with the tighter form of that check | 7,500, from 49000000 to 49007499 | 0 |

## Nine were a regain in the wrong class

Seeds 46003671, 46005643, 46008345, 46008668, 46021208, 46024193, 46024538, 46025809 and 46025838 failed as `altered`.
In each, a regain named the class `call` or `emergency` at an edge that had yet to hear of it, and was admitted without it. That was a regression from f3eba6ca.
[That part is undone](bugs/regain-names-what-is-removed.md), the same nine requests are now refused, and all nine seeds pass.

## One was a wrong check

Seed 46001016 failed as `ended-early`.

1. An edge was cut off from both backups, and admitted `id1772`. It lost power and its untrusted disk was put back, so the admit was [lost](../docs/concepts/guarantees.md#what-is-not-covered).
2. The old image passed for a power loss, so a late repeat of the Reserve was admitted as a new reservation.
3. A Modify named a revision of the lost reservation, and got `data_loss`. The checker took that for the end of the new one.

The answer is true, and [is meant](bugs/a-modified-former-holder-hid-a-loss.md): the edge never saw the named reservation end. A listing 0.9 s later shows the new one unchanged.
The seed has no regain of that id, and fails in the same way without fd306da3, which changed a regain's revision.

The checker already read `not_found` as being about the reservation that a request names. It now reads `data_loss` so too, but only for a Modify or Extend that names a reservation which another incarnation is known to have admitted (`namesLostHolder`).
`TestALiveIDIsInDoubtOnlyToItsLostHolder` has two histories that the old check wrongly failed, and seven that must still fail. The seed now passes.
A second reader agreed that the old rule was wrong, and found the new one too loose: it also allowed that answer after the doubt, and after a Release of the id. Both are now caught.

## A second reading of two replaced checks

A model that wrote neither change read both.

| Commit | Verdict |
| --- | --- |
| f4bf71ba, the audit of copies | As strict. Two stamped records match as before, and two events must now share a revision and an expiry, where any two matched. The one new match is an event with a stamped record of the same revision and expiry. That is the same reservation on the same terms, and a caller's Release must still follow it. |
| 0c5ec359, late extensions | Stricter. It only adds conditions to the excuse, runs the check of cuts that was skipped, and counts a rate that was not counted. The checker before it passes seven of its bad histories. |

## A later sweep

After further fixes, 60,000 more seeds were run: 20,000 from 51000000 at 6179505b, and 40,000 from 52000000 at 022a58b4. Two failed, and both fail at f1c698f0 too.
Each has a cloned lone steward machine, and each is open: [an `apply` that goes with the clone](bugs/apply-goes-with-a-superseded-clone.md), and [an epoch that the steward has lost](bugs/an-edge-keeps-an-epoch-that-its-steward-lost.md).
