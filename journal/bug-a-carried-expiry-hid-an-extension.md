# A carried expiry hid a late copy's extension

**This fix was [undone](#why-it-was-undone), with its tests.** It is commit 35a618af, and the bug is a known issue.

**Found by** a model tester, on real processes (`live-carry-hides-extension.py`).

**How it showed.** An edge lost its disk and restored a copy that lacked a confirmed Extend. A Modify, or an Extend that moved nothing, [carried](bug-modify-in-doubt-ends-sessions.md) the stale expiry over.
The other copy was read before that expiry, yet the reservations ended at it. After `fence end --keep-restored` their renewals gave `not_found`, and confirmed reservations took 120% of a link.

**Cause.** Of two live entries, a merge kept the later one whole. A carried entry's terms are later, but its expiry is only as late as the stamp with which it was restored.

**Fix** (`takeExtension` in `edge/carried.go`). If the winner's expiry is carried, and the loser is the same holder with a longer one from a later stamp, the winner takes that expiry.
It keeps its terms, revision and stamp, and the new expiry is marked as carried from the loser's stamp. That is the book that reading the late copy first would have given.
The rule is the same whichever history has the winner. An extension that has since ended, or that an operator's word covers, is not taken. The format is the same.

An ordinary winner stays ordinary, and so stays charged. Its horizon was given after the lost Extend, and reaches at least `max_ttl` ahead. The merge checks that it covers the new expiry, or leaves that to a check-in that is still to come.

## Options that were weighed and not built

| Option | Why not |
| --- | --- |
| Make the entry restored again | The fence covers only the lost incarnation's terms. A confirmed raise or move would be charged to nobody. |
| Leave an entry restored if an Extend moves nothing | It does nothing for a Modify, and an Extend would no longer confirm. |

## Tests

The first three tests of `core/edge/live_carry_test.go` fail without the fix, each with an Extend and with a Modify: the story above, the same with power losses, and the copies in the other order.
They replace the known-issue test. The fourth shows that a former holder takes nothing from its successor. No test has a merge before a check-in, a short horizon, or an extension under an operator's word.

## Cost, and what is left

Each extension that is taken costs one more ending. Like any entry that a merge takes, it has no event and breaks the stream.

The extension is still dropped in these cases. The first two follow from the code, and were not run.

- The ordinary entry's quota is not known to last: its horizon is too short, as after `max_ttl` was lowered, or the edge uses more than its quota.
- The ordinary entry has expired but is not yet freed, and the edge has not checked in.
- An Extend in doubt has moved the expiry, by less than the lost one did. Such an entry is [not carried](bug-modify-in-doubt-ends-sessions.md).

A live former holder that was changed in doubt also still wins over a late copy's successor.

## Why it was undone

A model tester of the fix showed these on real processes.

| Script | Result | Without the fix |
| --- | --- | --- |
| `raise-outlasts-closed-quota.py` | After a clean restart, the extension was taken before the check-in, while the closed quota ended at the old expiry. 129% of a link was live, with no operator's word. | It holds, and drops the extension. |
| `taken-extension-lost-at-same-stamp.py` | The entry kept its stamp, and a shorter renewal wrote nothing. After a second loss the whole copy was skipped, and confirmed renewals were lost. | It holds. |
| `second-carry-hides-extension.py` | A second carry after a power loss overwrote the mark, and the extension was dropped. | The same. |
| `restored-carry-lapses-over-extension.py` | A carried entry that was restored again lapsed at the carry's stamp, and overruled the extension. It could give a false `KIND_RELEASED`. | The same. |

The first is worse than the bug, which overbooks only after an operator has ended the fence. Taking no extension before a check-in should close it. The second needs a new stamp for the longer entry. Neither was tried.
