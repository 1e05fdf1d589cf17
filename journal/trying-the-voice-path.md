# Trying the fixes of the voice path

A model tester read [the changes to the Kamailio example and to Rx](the-voice-path-after-a-restart.md), and tried them on real processes with phones of its own.

## Finds

| Find | In 0.9.0 | State |
| --- | --- | --- |
| [A dialog that did not exist kept a call booked](bugs/a-dead-dialog-kept-a-call-booked.md) | No | Fixed |
| [A fork that answers late is not counted](bugs/kamailio-counts-no-late-fork.md) | Yes | Open |
| [A moved subscriber's call is lost at a restart](bugs/restarted-kamailio-loses-a-moved-call.md) | The booking that stays, but not the hang-up | Open |

## What held

Each run compared the rates that were booked with those of the calls that were up.

- Four runs made about 500 requests each, through two restarts of Kamailio, two stops of a gateway under load, and BYEs while no gateway was up. No call was hung up, unbooked or left booked.
- One of them had 0.9.0's example. One had untrusted disks and a gateway of each build, and swapped the first for 0.9.0's and back on the same state file. Each build came up with the other's sessions. The edges were always of the new build.
- A gateway that was killed beside a dead edge came back and granted a refresh for 83 of the 83.7 s that were left. 0.9.0's then read the same file, and carried out the termination that it owed.
- A gateway was frozen for 7 s while ten phones called. No booking was left over, where 0.9.0 left 8. Both hung up 20 new calls.
- 3,000 BYEs waited in `owed`, with 64 MB of shared memory. The 20 real calls among them were released within 20 s of the gateway's start, and Kamailio lived.

I guessed that each release of a former session would make the gateway search the fleet, at the termination that follows. It made no search: Kamailio does not terminate a session that was refused.

## Speed

Ten phones made 2,000 calls of an INVITE, an ACK and a BYE. Each example ran with its own gateway's build, in turns, on seven cores that others used too.

| | Calls a second | CPU time of Kamailio's busiest process, in ms a call |
| --- | --- | --- |
| 0.9.0 | 550, 446, 497 | 1.41, 1.56, 1.47 |
| With the fixes | 326, 484, 558 | 1.71, 1.57, 1.31 |

The medians are 3% and 7% worse, which is well inside the spread. A cost of a tenth could hide there.

## The second reading

- **`TestEitherSideLeavesOnlyOnceAllIsAnswered` is as strict in all but 5 ms.** It still demands no farewell before the answer, a refusal after it, and nothing booked. The gateway now polls so that it can read meanwhile, and the test waits for one poll of a fake clock.
- **`TestAMadeUpRouteBooksNothing` is stricter** than the known issue that it replaced. It also claims an emergency, and demands both BYEs and an empty history.
- **The fake edge's `horizon` is stricter.** It now refuses a long renewal too, as a real edge that is cut off does. The old fake hid that bug.
- **The page on Rx had been narrowed** to fit the refusal of updates while an edge is dead. The argument of two histories shows that today's gateway cannot tell them apart, and not that no design could. One that lets only a call's last writer lower it might. So the page has its promise back, and points to the known issue.

## Not tried

Trials, TLS, edges of 0.9.0 and `finish-upgrade`.
