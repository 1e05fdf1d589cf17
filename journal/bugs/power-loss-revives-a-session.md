# A power loss undoes a saved Release, and a former holder blocks a regain

**Found by** a model tester of the clients: `power-loss-revives-released-session.py` and `regain-meets-former-holder.py`. Both are about a Reserve that names a [revision](../revisions.md) to regain what an edge has lost.

## The revival

**How it showed.** An operator released a session's id, and the edge lost power 5 s later with nothing lost from its disk. At its next renewal, 100 s on, the session got `data_loss` and reserved the id again. Its events read admitted, released, admitted.

**Cause.** An edge in doubt took every unknown id for a lost one, once its tombstone's minute was over. [The earlier fix](session-in-doubt.md) covered only releases made during the doubt.

**Fix** (`edge/regain.go`). A revision says when it was made, and the log says up to when it has every record. If the log reaches past the revision and the book lacks the reservation, the log saw it end, and the Reserve gives `not_found`.
That needs no memory for each release, so it also covers one from hours before the loss. There are two exceptions.

- A restored reservation that only passed its expiry may have had an extension that was lost. It gets a second [ending](../endings.md) under the other half of its key, which marks it as overdue for the whole doubt. A later ending of the id outdates the mark.
- If a run's proof was unconfirmed or disproved, a rival run may have admitted things at times that the log seems to cover. The record is then marked `Forked`, and any unknown id may be regained whose revision is from after [the rival can have begun](power-loss-in-a-restart.md).

The first build had the line for an unconfirmed proof in the wrong branch, where it did nothing, and no test of it. A model tester of the change found that (`put-back-after-a-start-ends-sessions.py`):
after a snapshot had booted and was then declared put back, 10 of 10 live sessions were told `not_found`. `TestALogWhoseProofWasNeverConfirmedMayHaveARival` in `recovery` shows it.

After two losses in one doubt, the time is that of the first, unless a later incarnation has an ending for the id.

| Option | Why not |
| --- | --- |
| Keep a released id's tombstone until the reservation would have expired | It is exact, but a busy edge would hold hours of releases where it holds a minute's. |
| Have the caller send the time of its last answer | It is exact too, but helps only callers that are changed, and adds a field to the API. |
| Refuse on any ending of the id | An id that was released, used again and then lost has one too. |

**Cost.** A restored reservation that expires in doubt takes two endings in place of one. A release that no surviving copy has can still be undone, as can some in a forked doubt.

## The former holder

**How it showed.** During a long cut an id was released and used again, and then the disk was lost. The backups restored the former holder. The new holder's Extend said `data_loss`, its Reserve said `already_exists`, and its session ended on an empty link.

**Cause and fix.** Extend and Release knew that a restored entry with an earlier revision than the caller's has been outlived, and Reserve did not. It now drops that entry, with an event, in the step that admits the regained one. A rejected attempt leaves it standing.

**Tests.** `internal/core/edge/regain_test.go`.
