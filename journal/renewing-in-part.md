# Renewing in part after a break

## The rule

What a break restores is in use, if at all, only under a fence. It needs new quota only from the moment an answer confirms it. It is then **covered**, and the fit test is on the covered use.

| When | What must fit the quota | Without that, in `restored.pml` |
| --- | --- | --- |
| In the process that broke, before any `fence end` | The covered use. A read that does not say `unconfirmed` covers too, [which is now rare](room-after-a-break.md#reads). | |
| After an order to end a fence | All use. The fence's amount becomes quota, and restored traffic is using it. | `NO_WHOLE_AFTER_ORDER` overbooks. |
| In a later process, before feature version 8 | All use. No log has the reads and repeats that covered. [From then on the log has them](room-after-a-break.md#a-restart). | `NO_WHOLE_AFTER_RESTART` overbooks. |

In the last two cases a reservation that is known to be covered still carries on: on its links, in its group, at no higher rate. `NO_SAME_GROUP` shows why it may not leave a group.
A later process knows those that were admitted or renewed since the break, as far as it has their events in memory.

A share's `used` is still all use, so settling, declaring, a close's offer and `fence end` are as they were. The covered use is a second table of sums, since a group counts once. It is dropped when all use fits.

## Who got the room in 0.8.0

This part is [superseded](room-after-a-break.md).

Those who ask first, except that a class leaves what the more important ones have yet to take. Choosing beforehand would spend room on reservations that nobody renews.

A survey of the routes finds the tightest share of each. The other shares hold quota for no more than that can match, and the rest of their use is *excused*: the policy does not see it. So a shared link is not hoarded, and its other paths admit as usual.
The tightest share goes on asking, for at least one reservation's rate. Safety needs only that what is excused is never more than what is uncovered.

## Renewing inside the fence: not built

A restored reservation could renew with no new quota, if no lost history can have given its room to another.

| Search | Result |
| --- | --- |
| `INSIDE_FENCE` | It overbooks, in 284 states. The tail releases the reservation and admits another in its room, and the restored one is renewed. |
| `INSIDE_FENCE HOLD_FREED`: freed room is not spent until a backup knows | Safe, in 924 states, with one break, no groups and no replaced machine that runs on. |

But a cut-off edge reaches no backup, so under `HOLD_FREED` it could never reuse the room of a reservation from before the cut. The guarantees say that it admits from what its clients release. An edge at 90% would drain to its slack of about 6% within one session's length.

Holding room only while backups answer does not help. A start cannot tell an edge that lost power from one that was cut off first, and went back to a snapshot or runs on as a clone's original.
An edge could promise its home to hold room for a term, but the start cannot know that the old machine stopped within that term.

So while a cut-off edge reuses room, the whole fence may be in use by others, and no more can renew than fits beside it.
