# A cluster of one that was put back granted its link twice (narrowed)

Model testers found it: `ka2-cluster-of-one` in the `known` cases.

**How it showed.** The only edge filled its link, was put back to a snapshot of the running machine, and booted. It started in doubt, fenced the quota that the old ledger showed, and admitted 480 Mbps beside the forgotten 1,000.

**Cause.** A fence covers all that an edge can have admitted only if the ledger has not gone back with it. Here both are on one disk, and no other node can say that it has.
"Idle since the snapshot, then a power cut" and "admitted more, then put back" leave the same disk, so whatever is done must be done after both.

**Fix.** While it is in doubt, a node without peers renews its restored reservations, and rejects new ones and raises. A caller that still renews has not released, in either history.
`TestAClusterOfOneOnlyRenewsWhileItIsInDoubt` in the rig fails without that, and the tester's case holds.

We had twice weighed fencing the whole link, and left it because no session could then renew. Refusing only what is new keeps the sessions.

**Cost.** It is large. After a power loss on a disk that is not trusted, a cluster of one admits nothing new until `fence end --keep-restored`, or for `max_ttl + lease`. That includes sessions which lapsed while it was off.
`trust_disk: true` avoids it, and so does a second node that was added before.

**What has no fix.** A snapshot from after a clean stop, or of a trusted disk, proves itself, and no doubt begins (`TestKnownIssueAClusterOfOneThatIsPutBackToACleanStopGrantsTwice`). Covering those would put every start in doubt.
A reservation that was lowered or moved since the snapshot is renewed on its old terms.

## Holes in the first fix

A model tester of that fix found two, with `cluster-of-one-in-doubt-overbooks.py`.

**A change of path** booked 1,200 Mbps of 1,000. The guard compared a restored reservation's rate, and not its links. We had listed that as having no fix, which was wrong. The same mistake let through a reservation that followed its path after an `apply`
or a `link-down`, and one that left its group. The guard is now one of the reasons that bar a choice, which the mover asks too: on each link the choice may have no more than the reservation had, in the same group.
`TestAClusterOfOneInDoubtLetsNoReservationTakeMoreOfAnyLink` in the rig fails without that.

**Adding a second edge** lifted the guard at once, and booked 1,480 Mbps, since it goes by the present plan.

| Option | Verdict |
| --- | --- |
| The log notes that the doubt began alone | It stops only the first edge. The second believes the same ledger, and is granted what that has forgotten. |
| The ledger gives the fence an unknown amount | Renewals are charged afresh, so they would stop. |
| **Refuse to add a node until the doubt ends** | Shipped. `TestAClusterOfOneGainsNoNodeWhileItIsInDoubt` in `operator` fails without it. |

The tester also saw `status` show slack, "ok" and "ready" for such a node. Both of its forms now say that it admits nothing new, and name the command. `GetEdge` sets `no_new_ids_until`.
`TestStatusSaysThatAClusterOfOneInDoubtAdmitsNothingNew` and `TestStatusSaysWhyAnEdgeAdmitsNoNewIds` show it.

**Cost.** Until the doubt ends, no node can be added, and a reservation whose link goes down cannot move to its protection.
At first `apply` could still reroute a path, and so stranded every session without asking (`lone-edge-apply-strands-unasked.py`, by a model tester of that change). It is now refused, like growth, and the same test covers it.

**Forgotten terms.** A further model tester showed that a plain renewal could still overbook (`lone-edge-renews-forgotten-rate.py`): callers had lowered their rates since the snapshot, others had taken the room, and the old rates were renewed.
An Extend that names a later revision than the restored one is now rejected, and a Go session then puts its change back. `TestAClusterOfOneInDoubtRenewsNoTermsThatItsCallerHasLeftBehind` shows it.
One that names no revision is the same as after a power loss, so it is still renewed (`TestKnownIssueAClusterOfOneThatIsPutBackRenewsARateThatWasGivenUp`).

We tried refusing those too. It is one line and closes the known issue, but `TestAClusterOfOneOnlyRenewsWhileItIsInDoubt` and `TestAClusterOfOneInDoubtLetsNoReservationTakeMoreOfAnyLink` then fail:
every session of the fifth release's client is dropped after a plain power loss, where the guarantees promise renewals on a link under 45% full.
The disk and the request are the same in both histories, so no rule keeps both promises. We undid it, since the new bug needs only a power loss, and the old one an undeclared put-back and a lowered rate.

**A draining node is no witness.** A model reading the code took it for a needless cost that a node whose only peers are draining counts as a cluster of one. But such a peer keeps no copy of its log, and leaves its stewards within seconds.
With the guard lifted for that case, `TestADrainingNodeIsNoWitnessOfTheLastEdge` books 18 tenths of a link.

## A second node that has never run

A model reading the code found it. The only edge was put back after an `apply` had added a second, and before that one first started. The plan, from the snapshot or from the new node, lifted the guard, and 14 tenths of a link were booked.

**Cause.** The guard went by the plan. A node is a witness only once it has joined the steward.

**Fix.** The guard also holds while the edge in doubt is some steward's only voter (`steward/unwitnessed.go`). That steward then takes no new member, checks in no other edge and grants to none.
A mark in the ledger was weighed, and is not needed: a group that cannot grow keeps its leader, which sees its own edge's doubt. A steward that was refounded on one edge of many is exempt, since it fences them all.

**Tests.** `TestANodeThatHasNeverRunIsNoWitnessOfTheFirstEdge` in `edge`, and `TestAClusterOfOneGrowsOnlyOnceItsDoubtHasEnded` in the rig. Both fail without the fix.

**Cost.** If the first edge loses power on an untrusted disk between that `apply` and the second node's joining, neither admits anything new until `fence end --keep-restored`, or for `max_ttl + lease`. `status` says so.
