# A lost recall leaves an edge standing still

Found by the retrying callers of chaos, in a run with tiny limits. A request for 94% of an empty link got `LINK_FULL` for as long as it was repeated.

While a refounded steward has a fence of unknown amount, it tells edges to keep all of their slack. At the thaw it recalls every holder, and the answer is what gets each one new advice.
The mark that asks for an answer was cleared when the line was first sent. So if that statement was lost, or overtaken, the restatement that replaced it asked for nothing. One edge kept 22 of the link's 40 Mbps, which the steward counted as used,
until its own callers next used that link. An ordinary recall could be lost in the same way, if the edge then had nothing to return.

A holder now stays recalled until a line from it is heard, and every restatement says so (`holder.line`). `TestARecallThatIsLostIsRepeatedUntilItIsAnswered` in `internal/core/steward` shows it. It costs nothing unless a message is lost.
