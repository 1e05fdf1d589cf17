# A rename without `was` overbooked its fibre

**Found by** a model, in the simulator.

**How it showed.** A link got a new id and no `was`. A reservation that was booked by its links stayed under the old name, and its room was granted again under the new one.

**Cause.** `apply` asked, but `--yes` answered, and every removal of a link needs that.

**Fix.** When a new link takes all the paths of a removed one, `apply` asks the edges what they have. Even with `--yes`, it refuses if anything may stay behind: a reservation that follows no path, frozen quota, or an edge that does not answer. For two fibres, the operator keeps the old link listed for one more change.

| Other option | Why not, by argument |
| --- | --- |
| Take it for a rename | The replacement of a cut fibre would inherit its `link-down`. |
| Fence the new link until the old has drained | A move needs its new room first, so a reservation of over half the link could never follow its path. |
| Refuse every such file | It is the documented way to replace a link, and its reservations move at once. |

**Cost.** One call to each edge, and a second change where it refuses.

**Test.** `TestYesDoesNotPassARenameWithoutWasThatLeavesReservationsBehind`.

**What is left.** The cluster knows a fibre only by its name. It still takes one for two if the paths change as well, if the operator takes the two steps falsely, or if a caller gets in between the check and the moves. `TestKnownIssueALinkThatIsRenamedWithoutWasStartsEmpty` shows a change that has got past the check.
