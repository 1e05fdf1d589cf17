# A carried expiry hid a late copy's extension

**Found by** a model tester, on real processes (`live-carry-hides-extension.py`).

**How it showed.** An edge lost its disk and restored a copy that lacked a confirmed Extend. A Modify, or an Extend that moved nothing, [carried](modify-in-doubt-ends-sessions.md) the stale expiry over.
The other copy was read before that expiry, yet the reservations ended at it. After `fence end --keep-restored` their renewals gave `not_found`, and confirmed reservations took 120% of a link.

**Cause.** Of two live entries, a merge kept the later one whole. A carried entry's terms are later, but its expiry is only as late as the stamp with which it was restored.

**Fix** (`edge/extension.go`). If the winner's expiry is carried, and the loser is the same holder with a longer one from a later stamp, the winner takes that expiry once its bandwidth is known to be held for that long.
The new expiry is marked as carried from the loser's stamp. An extension that has since ended, or that an operator's word covers, is not taken. The format is the same.

| The winner | It takes the extension |
| --- | --- |
| Is ordinary | Once every steward of its links has checked the run in, with a horizon that reaches that far. It gets a new stamp and a `KIND_CHANGED`. |
| Is restored, and takes nothing that the loser does not | At once, since the lost incarnation's fence covers it. |
| Is restored, with a raise, a move or another group | Once the edge has heard that the fence of the incarnation which made that change lasts long enough. |

Until then the loser is held in memory. If the winner lapses first, the loser is restored, just as if its copy had come after the lapse.

An entry now has two points in history, one for its terms and one for its expiry, and three more rules follow from that:

- A second carry leaves the first one's mark alone.
- A carried entry that is restored again lapses only as far as its mark.
- A history that saw an entry lapse at an earlier expiry does not overrule it, even if it reflects its stamp.

## The first fix, which was undone

Commit 35a618af lengthened the winner at once, and kept its stamp. A model tester showed these on real processes, and all now hold.

| Script | Result with that fix |
| --- | --- |
| `raise-outlasts-closed-quota.py` | After a clean restart, the extension was taken before the check-in, while the closed quota ended at the old expiry. 129% of a link was live. |
| `taken-extension-lost-at-same-stamp.py` | A shorter renewal wrote nothing. After a second loss the whole copy was skipped, and confirmed renewals were lost. |
| `second-carry-hides-extension.py` | A second carry after a power loss overwrote the mark, and the extension was dropped. |
| `restored-carry-lapses-over-extension.py` | A carried entry that was restored again lapsed at the carry's stamp, and overruled the extension. It could give a false `KIND_RELEASED`. |

## Options that were weighed and not built

| Option | Why not |
| --- | --- |
| Make the entry restored again | The fence covers only the lost incarnation's terms. A confirmed raise or move would be charged to nobody. |
| Leave an entry restored if an Extend moves nothing | It does nothing for a Modify, and an Extend would no longer confirm. |
| Read no copy before the check-in | While one steward was away, all of the copy's other admits and releases would be missing. |
| Log the extensions that are held | It would close the first case below. It needs a new kind of record, which compactions, merges and inherited copies must all carry. That was judged the greater risk, with no time left for a tester to try it. |

## Tests

Eight tests of `core/edge/live_carry_test.go` fail without the fix. They cover the story in both orders, the four scripts above, and each row of the first table. None has a lowered `max_ttl`, or an extension under an operator's word.

`TestMergesKeepEveryAnswerThroughEpisodesOfDoubt` again modifies the ids that the late copy has extended, and demands the Modify's rate with the extension's expiry.
The simulator's checker took any expiry past the last stated one for `altered`. It now lets a carried one move to an expiry that another incarnation showed for the same holder, or that an unanswered Extend there may have given.

## Cost, and what is left

Each extension that is taken costs one more ending. One that a restored entry takes has no event, and breaks the stream. Those that are held are outside the memory budget, and are tried every 100 ms.

The extension is still dropped in these cases. The second follows from the code, and was not run.

- The process ends while it holds the extension (`TestKnownIssueARestartBeforeTheCheckInForgetsALateCopysExtension`).
- The horizon never reaches the extension, as after `max_ttl` was lowered, and the fence is ended before the entry lapses.
- An Extend in doubt has moved the expiry, by less than the lost one did. Such an entry is [not carried](modify-in-doubt-ends-sessions.md).

A live former holder that was changed in doubt also still wins over a late copy's successor.
