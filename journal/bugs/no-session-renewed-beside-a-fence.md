# No session renewed unless all could, and the edge hoarded other links

Found by model testers on real processes: `kb1-power-loss-ends-sessions`, `power-loss-with-class-limit` and `fenced-edge-hoards-a-shared-link`.

## Cause

The fit test counted all restored use, so an edge that lacked a tenth of the room renewed nothing. Each link asked for its overdraft alone, so a shared link gave quota to sessions that the uplink barred.

## Fix

Only what has been confirmed since the break needs quota: see [Renewing in part](../renewing-in-part.md).

| Case | Before | After |
| --- | --- | --- |
| 400 sessions at half of their class's limit | All lapse | 38 lapse |
| 90 sessions fill 90% of an uplink, of which 96% is fenced | All lapse | 86 lapse |
| 70 sessions on an uplink of 1 Gbps and a shared link | None renews, and 700 Mbps of the shared link serve nobody | 25 renew, for which it holds 259 Mbps |

The first two scripts want every session, and still fail. The entry above argues that they must.

## Wrong guesses

- A listing at first covered whatever fitted, so a reservation stopped being `unconfirmed` up to a second before its event. One that was listed so now waits for the event.
- Quota too small for one more session stayed at the edge, since the steward still took it for use. The edge now reports it.
- A trial took every key that it had tried for covered. A batch's last word renames a reservation without asking for quota, and so could have confirmed it from the room of a more important class.

## Cost

No format changes. While a link is overdrawn, groups take their memory twice, and an edge whose listing showed `unconfirmed` may look through its book once a second.

## Tests

`internal/core/edge/in_part_test.go`. `TestARenameTakesNoRoomThatIsKeptForAMoreImportantClass` is for the last word.

Four checks had the old rule in them, and now have the new one.

| Check | Before | Now |
| --- | --- | --- |
| The simulator's, of a confirmation | All that was restored must fit the quota. | All that was confirmed must. In a later process all that was restored still must, unless the reservation had been granted before. |
| Its check of traffic against the ledger | Slack is quota less use. | It also counts the slack beside excused use, which is stricter. |
| `TestFullLinksLoseNoSessionToALostDisk` | No session is confirmed beside a fence of 90%. | No more than 10% of the link is. |
| `TestRemovingALinkConfirmsWhatOnlyItsLimitHeldBack` | It relied on the hoarded quota of the link. | The edge restarts first, since a later process still holds that. |

## A second reading

A model tester who had not written the change read those checks.

| Check | Verdict |
| --- | --- |
| Of a confirmation | It is as strict as the new rule allows, but for one state. After a `fence end` in the process that broke, the rule counts all use and this check only the confirmed. There the check of traffic against the ledger and `TestAnEndedFenceCoversNoPartOfWhatWasRestored` stand in. |
| `TestFullLinksLoseNoSessionToALostDisk` | Sound. The bound is what fits beside the fence, and it still demands that no session is lost. |
| `TestRemovingALinkConfirmsWhatOnlyItsLimitHeldBack` | It tests the same code as before. But the restart steps round a loss: in the process that broke, such a reservation now stays unconfirmed on the removed link. |
| That none can renew inside the fence | We found no way round the argument. |

Real processes then ran random batches, groups, classes, moves, restarts, second breaks and `fence end`, most beside a lost tail that filled the fence. No link or limit was overbooked. It found [one needless refusal](a-batch-beside-a-fence-fetched-no-quota.md).
