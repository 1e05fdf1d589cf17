# A cut-off edge hands back what its clients release

Found by a model tester on real processes: `cut-off-edge-gives-away-releases` in the `record` cases. An edge that was cut off gave back a quarter of its quota as 300 sessions ended, and then refused 10 to 31 of as many new ones. Nobody could use that quota until the heal.

To save messages, each piece of advice gave the edge a budget of up to four bands that it could return without asking. The budget had no age, and a return cannot be taken back, since the steward may have heard it.

The budget is gone. An edge returns slack only in the review that follows a piece of advice, or within one refill's time of it. Otherwise it asks first, as a sole sharer always did.

| Option, with seed 11 | False rejects a million: `evening`, `rings`, `calls` | Rebalancing messages a request | |
| --- | --- | --- | --- |
| The release | 1,792; 10,170; 714 | 0.42; 0.95; 0.34 | |
| The budget lapses after 1 s, or when an ask is overdue | 1,795; 9,953; 710 | 0.44; 0.99; 0.36 | It passes the tester's case, whose releases begin 2.5 s into the cut. With releases from the first moment the edge still lost 880 Mbps. |
| **Always ask first** | 1,696; 9,835; 676 | 0.56; 1.28; 0.44 | |

I had expected asking first to cost false rejects, since slack reaches the pool one refill later. It saves a few, probably because the steward sees fresh figures before anything moves. The cost is about 30% more rebalancing messages, or a tenth of all messages.

What is released within one refill's time after the last advice can still be lost. `TestACutOffEdgeWhoseSessionsComeAndGoKeepsWhatIsReleased` in `internal/core/policy` shows the fix.
