# A replaced leader passed for the standby

A model that read the checkers found it behind chaos seed 800044919, which showed only a needless break. A model tester then booked 15 Gbps on a link of 10 with real processes, and lost confirmed admits.

**The history.** A cut-off leader wrote a tail that nobody confirmed, and was replaced. A later cut left the new leader with only that old machine. It refilled that one, and confirmed on its word, while the real standby took over.

**Cause.** A leader that waits for its standby may refill a log that has all which it has confirmed. `NeedsBase` judged that by the bare position, and the old tail was longer.

**Fix.** The log must have reached the position in the leader's own run. A standby says where its log ends whenever it is not being fed as paired. One of 0.9.0 does not, so it waits for home to strike it off. [Positions are now read only by their runs](../a-name-is-not-a-machine.md#positions).

**Tests.** `TestAReplacedLeaderDoesNotPassForTheStandby` fails without it, and so does `NO_RUN` in `twins.pml`. Chaos has the plot "replaced leader that runs on".
