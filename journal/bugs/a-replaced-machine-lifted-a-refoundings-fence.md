# A replaced machine lifted a refounding's fence

**Found by** a model, in the simulator.

**How it showed.** An edge was replaced while its old machine ran on, against the operator's word. The new machine booked most of a link and fell silent, and the steward was refounded. The old machine reported first, and the link was granted again.

**Cause.** The new books did not know which run was the newest, and took any run's word for all that its edge held. The backups knew, but nobody waited for them.

**Fix** (`quota/replaced.go`). A run that is older than the generation asks its backups before it takes a number or checks in. One that has heard of a later run stops it.
If none answers in 2 s, it reports that it is in doubt, and the fence stays. A backup that it has seen lose its copy counts only if there is no other. The plan lists the nodes that did not answer `refound`, and no edge waits for those.

| Stricter rule | Outcome |
| --- | --- |
| Stay fenced even if no backup answered `refound` either | It cures the rest of the story. But a sound edge whose two backups are dark then freezes its links, and `TestAStewardThatIsRefoundedOnEdgesWithOutlinesFencesEveryLink` failed. Undone. |
| Wait for every backup that answered `refound` | One backup that the edge cannot reach then does the same, and `TestNewIDsAreAdmittedAtOnceAfterAnyStart` failed. Undone. |

**The first version caused a bug,** which chaos seed 830041 found. An edge took any fence for a sign of its own break, and so gave `data_loss` for ended ids. A refounding's fence no longer counts so at an edge whose use is settled.

**Cost.** A round trip before a running edge reports to a refounded steward. A sound edge that is cut off from its backups just then keeps what it holds, but its links grant nothing more until `fence end`. The list is a field of feature version 7, and the rule holds from then on.

**Test.** `TestAReplacedMachineThatReportsFirstLiftsNoFenceOfARefounding`, and for the cost `TestASoundEdgeThatReachesNoBackupAtARefoundingRenewsAndItsFenceCanBeEnded`.

**What is left.** The operator's word is all there is if both backups are dark, or if the one that answers has not heard of the successor, as when it was given up. `TestKnownIssueAReplacedMachineWhoseBackupsAreDarkLiftsARefoundingsFence` shows the first.

**A second reading,** by another model. The second version left [`status` with no command](status-gave-no-command-for-a-sound-edges-fence.md) for such an edge. The tests pass without the line in `ResumeAccounts` that has a resumed run ask its backups, so nothing checks that.
