# Checks that the dead minute had emptied

An edge that has lost its disk refuses new ids for a minute ([why](bugs/released-id-revives.md)). The audit's `disks` trial then exited with 3, for 2,109 false rejects and four slow restarts.
That was the visible half. Its trials ended 15 s after their last lost disk, so no replaced edge admitted anything new, and a fence that held nothing back would have passed.

## What the audit does now

| Question | How it is asked |
| --- | --- |
| Does the fence hold against the new life? | Each refused id is sent again with a revision from another edge's latest admit. An edge in doubt takes that for a lost session, and charges it as a new admit. |
| Are the books right afterwards? | Every trial runs on for 6 s past its last minute. Scripts that need new ids from such an edge wait for it, and one that covets a link through it fails. |
| Is it a minute, and no more? | No new id within 60 s of the start, and the first within 62 s of the repair. A loss that came alone gave 60.3 to 60.5 s. |
| Are sessions served meanwhile? | The first lost session within 2 s, and every renewal on the link with room, unless fences fill that. The first version forgot a refounding's. |
| Does a released id stay dead? | Yes, even if no backup had the release. The judge used to excuse that in silence. |

Only `CATCHING_UP` to a plain Reserve on that edge is left out of promise 5, and that edge's first 2 s afterwards, in which it has no quota yet.

Excusing the minute and changing nothing else would have been a few lines, and an empty pass. Waiting it out alone does not do either, since most trials' fences end after 10 s.
The revision works only while the doubt lasts, so from the fence's end to the minute's end nothing presses that edge, and a baton between it and another is not timed.

**Cost.** About 50 s more for each trial that loses a disk.

## What the stricter rule found

- `fence end --keep-restored` keeps a reservation whose Release was lost, and a repeat of its Reserve then shows it. One such id came in a run of `trusted`.
- An edge that was cut off since its snapshot and is put back across a reboot passes for a power loss, and pays no minute. Five released ids were admitted in a run of `snapshots`.

No surviving node has those releases, so both are reported as `limit:lost-release`, with exit code 4. `limit:rejects-live` is still met, 43 times in that run of `trusted`.

A run of `unknowns` also had two reads, of renewed reservations, that gave `unconfirmed` in the instant of a refounding. The guarantees have said so since ba76e8d, and the judge had not been told.
It now allows that from the command until the edge must have heard of it, and at no other time.

## Elsewhere

The helpers in `verify/e2e` waited out such a refusal after any event. Each test now names the edges that it has given cause, and any other fails it at once.
With a minute planted after every reboot or clean stop, the three tests of those that were tried all failed.

`headroom bench` counts the minute's refusals as false rejects, which they are: 931 in a run of `faults`, and 455 in settled time in one of `outages`, whose fence is ended early.
Both end within the minute, so a test in `sim/replay` plays `faults` for 11 minutes. Its first version took the first admit for the minute's end, and failed on an edge whose fence filled its links.

Three of the testers' cases asked a replaced edge for new ids at once, and `experiments/cases` has others in their places. One of them read the refusals as a fence of 54 s.

The planted bug "a return is not marked" changed its name from `unbacked-quota` to `early-reclaim` with 0135636, and the minute had no part in that. The checker names uncovered quota by the side that moved last,
and in that story the edge's death races with a steward's commit. A frame more changed the order in the first seed. The second had always given `early-reclaim`.
