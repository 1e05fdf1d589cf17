# Endings were kept at the wrong stamps

**Found by** a model tester, on real processes. All but `two-releases-cancel.py` were regressions of [two](a-log-speaks-for-too-much.md) earlier [fixes](modify-in-doubt-ends-sessions.md).

A stamp names a frame of the log, so the changes of one frame share it. Yet [endings](../endings.md) give a meaning to equal stamps.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `regained-successor-lost-in-merge.py` | 20 of 20 successors that had regained their ids were lost when a stale copy came first. | The former holder's end had the successor's stamp, and a merge took it before the entry. | It is one frame earlier. For older logs' sake, a merge also takes no ending early that would end the copy's own entry. |
| `same-frame-release-is-regained.py`, `two-releases-cancel.py` | A released session was regained after a power loss. | The holder's ending and the id's had one stamp, which reads as overdue. | An end that the edge makes itself is marked as confirmed. |
| `late-copy-undoes-modify.py` | A reservation that was modified in doubt and ran out came back with its older terms. | It lapsed only at its restored stamp. | One more ending held the Modify's stamp. That lost data, and was [undone](a-lapsed-entry-overruled-a-late-copy.md). |
| `late-copy-undoes-successors-release.py` | A lost successor was released beside a modified former holder, and came back. | That Release recorded nothing. | In doubt it leaves an ending of the holder that it names. |
| `carried-ignores-old-release.py` | A released reservation that a stale copy restored was modified, ran out and was regained. | The late copy had no ending for so old a release. | A whole copy that reflects the restored stamp and lacks the id confirms the end, as it already did after the lapse. |

**A wrong guess.** The first build recorded a Release only if it named a later revision than the live entry's. But a Modify takes the former holder's revision past its successor's.

## Why the tests missed them

- The rig gave each request a step of its own. `AskTogether` now sends several that share a frame. Chaos does not use it yet.
- The random histories named no revision in a Release. The one that regains lost ids never compared the book afterwards.
- Their ttls were 40 s or hours, so a modified entry seldom lapsed between two copies.
- Most chaos seeds are shorter than the minute after which an id can have a second holder.

## Tests

`core/edge/same_stamp_test.go` has a story for each row but the third, and `TestAReleaseInTheFrameOfARenewalOutlastsAPowerLossDuringARestart` the one with a steward away. They fail without the fix.
`TestMergesKeepEveryAnswerThroughEpisodesOfDoubt` in `lab/sim/rig` strings such stories together at random, and caught each of the first four rows. It now leaves out the third.

## Cost

One more ending for each other holder that a Release names in doubt. Like the Release of an unknown id, that one can now be refused for lack of room. The format is the same.

## What is left

Once a restored former holder is modified, its lost successor's Extend gives `not_found` and not `data_loss`, since revisions no longer show which came first.
That was [later fixed](a-modified-former-holder-hid-a-loss.md).

**Second reading.** Another model read the change to `modifyStaleEntries`. It is a restraint, and weaker than the test was: it leaves out the ids that meet the two known issues with a late extension. It went [with them](a-carried-expiry-hid-an-extension.md), except for an id whose successor stays live in the late copy.
