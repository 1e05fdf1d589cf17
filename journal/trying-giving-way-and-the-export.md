# Trying giving way and the export

A model tester read the fixes of giving way, of frozen detours, of alarms, of events' times and of the export, and attacked them on real processes. The machine was shared and busy.

## What the fixes had brought in

All four are fixed.

- [An undone lowering ended sessions on another link](bugs/an-undone-lowering-ended-sessions-on-another-link.md).
- [A guessed time was hours ahead](bugs/a-guessed-time-was-hours-ahead.md), which misdated a release, and misled the Rx gateway.
- [A repair with no instance passed for a cut](bugs/a-repair-with-no-instance-passed-for-a-cut.md).

**A wrong guess.** I first tried the gateway with a reboot of the edge, and it held. It showed once the wall clock leapt while the gateway's watch stayed open.

## Three cases that were only argued

All three showed, and each is now a known issue.

| Case | Outcome |
| --- | --- |
| A fence from before the upgrade | The way round was booked to 140%. That is [fixed for a cut, and open for a repair](bugs/a-fence-from-before-the-upgrade-got-no-room.md). |
| No surplus goes back to groups | 20 streams went on where 40 fitted. Without groups, 40 did. No fix was tried. |
| Competing edges split a call's directions | With one steward for both directions, every call that fitted moved whole, in over 20 runs. With two stewards, 400 of 600 did, in 4 runs of 6. Each steward serves the edge that it hears first. No fix was tried: the stewards would have to wait for all edges, and then agree on an order. |

## What held

| Attack | Outcome |
| --- | --- |
| Freezing too little. An edge with eight random paths over shared links was dead, cut off, half cut off or fenced, through reroutes or flaps of protected links, and restarts of stewards. Another edge then filled every new link. | In 80 runs, with both values of `trust_disk`, none was overbooked. |
| 100 sessions on two links, through random lowerings, raises, new and renamed classes, and restarts. The clusters were at version 9, at version 8, or mixed with 0.9.0. | In 70 runs no call expired, and both links came to fit. |
| The manual's rules, through flaps and kills of Prometheus, Alertmanager and the gateway. | The outage followed the router's word. |
| 60 boxes changed channel, path and rate with `Ensure` on a full log, through restarts, with both values of `trust_disk`. | Of 19,000 changes, each was admitted or got `LIMIT_EDGE`. `Get` agreed, and no id expired. |
| One state file went between the export of 0.9.0 and this one, while an edge was retired and its id used again. | Each stretch had a notice, and the name stayed. |
| Guessed times, after two power losses, 150,000 renewals, a restart and a lost disk. | The events read the same. |
| A reroute of a million reservations that lay scattered in the book, twice with each build. | It took 5.4 and 5.3 s, against 5.0 and 6.1 s before the queue went by age. The edge used 6.1 and 5.8 s of CPU, against 5.4 and 5.3. |

## As second reader

| Change | Verdict |
| --- | --- |
| The story of a call's directions got more and smaller calls, and one seed | It demands the same. It has one edge, so it cannot show the case of two stewards. |
| The checker compares an event's time with the last sure one | The old rule was wrong beside a fast wall clock, but the new one was looser than it had to be. It excused every guess, and on a thinned page it let two sure events be out of order around one. A guess is now excused only at an edge that has had a wrong wall clock, on both kinds of page. Chaos passed its own seeds and 300 fresh ones. No checker holds a guess against the true time; two stories do. |
| The story of a stream with two rates admits the higher rate first | It is as strict. In the old order the bug no longer shows, since the oldest moves first. In the new one it shows with the same figures. |
| `TestADeadEdgesRoomPardonsNobody` | It can fail, and does once frozen quota counts as surplus. |
| The known issues of a limit of zero, a restored capacity, a returning edge, a release's time, an id's ten minutes and the upgrade became ordinary tests | Each demands the right behaviour, and is at least as strict. |
| The planted bug of forecasts | It is the same mutation, on the new line. |
| The test of the manual's rule | It is stricter, but its series had gained an `instance`. The case without one is back. |
