# An entry that had lapsed overruled a late copy

**Found by** a model tester, on real processes. It was a regression of [a fix](endings-at-the-wrong-stamp.md) for `late-copy-undoes-modify.py`, and in no release.

**How it showed.** An edge restored a stale copy. A Modify, or a repeated Extend that moved nothing, [carried](modify-in-doubt-ends-sessions.md) the stale expiry over, and the entry lapsed. Then the other copy came.

| Script | What was lost |
| --- | --- |
| `repeated-extend-undoes-later-one.py` | The copy's confirmed extensions. After `fence end --keep-restored`, confirmed reservations took 120% of a link. |
| `lapsed-former-holder-buries-successor.py` | The id's next holder, which the copy had live. |
| `lapsed-carry-reads-as-released.py` | Extended sessions that were restored first. They ended with `KIND_RELEASED`, although nobody had released them. |

**Cause.** The lapse left an ending of the id at the stamp of the request that had carried the expiry. That is later than all that the lost incarnation did.

**Fix.** That ending is gone. A carried entry again ends only as far as its restored stamp. A log that has such an ending opens as before, and nothing looks it up.

## Attempts at `late-copy-undoes-modify.py`

1. The ending above was built, and is undone.
2. A narrower one would name the holder, and follow only a Modify. It was weighed and not built. With `OP=modify` the first script has the same history as `late-copy-undoes-modify.py`, and wants the opposite.
   They differ only in whether the Modify names a revision, which any caller may do. So that ending would still lose a confirmed extension.

## Tests

The first three tests of `core/edge/lapsed_carry_test.go` follow the rows, each with an Extend and with a Modify. All six fail without the fix.

Two tests demanded the undone rule, and were changed:

- `TestALateCopyUndoesNoModifyOfAReservationThatHasLapsed` is now the first known issue below.
- `TestMergesKeepEveryAnswerThroughEpisodesOfDoubt` failed on that known issue. It no longer modifies an id that the late copy has live for longer, unless that holder is then released. This narrows its workload. Its checks and seeds are the same.

## Cost, and what is left

- A reservation that is modified in doubt and runs out comes back, as unconfirmed and on its older terms, if a late copy has an extension of it. That was [later fixed](a-late-copy-undid-a-modify.md) for a lowered rate.
- If the copy came while the carried entry was still live, that entry stood and the extension was dropped. That was [later fixed](a-carried-expiry-hid-an-extension.md).
