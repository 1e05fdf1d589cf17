# `retire` took one unanswered question for a death

Found by model testers, in the `fences` cases (`retire-forgets-last-copy`).

## How it showed

An edge and one of its backups were lost. `retire` of the other backup rightly waited, since it kept the only copy.
That backup's process restarted, the command retired it in the half second of silence, and 0 of 50 reservations came back.

## Cause

Only the leaving node was asked which copies it kept, and no answer counted as "none". So did the answer of a node that
had not yet adopted the plan that drains it, since it lists only the copies that its plan no longer asks for.

## Fix

`operator/copies.go`. An answer counts only under the newest plan. If the node is silent, every other edge is asked whether a
present backup has its whole log. If all say so, the node is retired at once. If not, it is given up only after a minute
in which it was asked again and again and never answered. The Arbiter's leader counts that minute, so a new leader begins again.

All edges are asked because the plan does not say whose backup a node once was.
The first draft skipped draining edges. Their reservations are live too, so they are asked.

Set aside, by reasoning: waiting without limit, since two dead nodes could then never be retired, each waiting for the other's word.

## Cost, and what is left

Retiring a dead node takes a minute longer while any other edge is down or has no backup that has caught up.
A keeper that stays silent for over a minute, as in a slow reboot, is still retired with its copy. The command says so while it waits.

## Tests

`operator/copies_test.go`: all three fail without the fix. The case restores 50 of 50.
`TestRetiringWaitsForQuotaAndReplicas` now gives its scripted node the plan's version, as a real node has; its checks are unchanged.

## A hole in the fix

A model tester of the change (`retire-trusts-edge-in-doubt`) started the lost edge on a new folder first. Its present backup then caught up with the new, empty log, so `retire` gave the silent keeper up at once, and 0 of 60 reservations came back.
An edge that lists the keeper as unread now counts as lacking too. `TestASilentKeeperIsRetiredAtOnceOnlyIfEveryLogIsElsewhere` has that row.

## The minute is gone

A keeper that was silent for over a minute was still retired with its copy, which breaks the rule that no timer is a reason to give a copy up. The minute was there for two dead nodes that wait for each other's word.

A silent keeper now waits without limit, but only for edges that can need it: those whose backup the plan says that it is or was, and for which some steward holds quota or a fence. Nothing is live in the log of any other.
So two dead nodes free each other at their horizons, or when an operator ends their fences. If the plan names the node as nobody's backup, as after a drain by the fifth release, every edge that holds quota is asked.

One wait is left that no machine can end: the keeper's disk is gone, and an edge in doubt has yet to read it. A disk that is lost and one that is switched off look the same to every other node, so that takes the operator's word, `retire --disk-lost`.
It counts only for a node that does not answer. Taking `fence end` of the keeper for that word was set aside: it says that the keeper's own reservations carry no traffic, and nothing of its disk.

`TestNoSilenceGivesAKeeperUp` replaces the test of the minute, and fails on the old code after 60 s. `TestASilentKeeperWaitsOnlyForOwnersWithSomethingLive` is new.
The cost is that a script which retires a dead node can now wait for up to `max_ttl + lease`, or for a doubt, where it waited for a minute.

## A keeper that the plan has no record of

A model tester of the operator's tools found both halves of that fallback wrong.

- `retire-forgets-keeper-drained-by-old-release.py`: it asked every edge, but an edge lists as unread only the former backups that the plan names. So an owner on a new folder seemed to need nothing, and 0 of 20,000 reservations came back.
  An edge in doubt now counts as lacking while the plan has no record of the keeper.
- `retire-waits-for-a-stranger.py`: a node that had never been a backup looked the same, and waited for any dead edge. The plan could not tell the two apart, so a node that this release adds is now marked `Tracked`, and for it no record means no copy.

Marking a node when it is drained was set aside: the fifth release may have moved a dead edge's backups off it before the upgrade. Asking whether a steward has ever heard of the node covers only one that never started.

**Cost.** One more field for each node in the plan; without it, as after an older command, the careful rule holds. A silent node from the fifth release that is nobody's backup still waits for dead edges, and now for edges in doubt, or for `--disk-lost`.

`TestAnOwnerInDoubtMayNeedAKeeperThatThePlanHasNoRecordOf` and `TestANodeThatWasNeverABackupWaitsForNoEdge` fail without the fix. `TestNoSilenceGivesAKeeperUp` had lost the unrecorded case, and now runs with both.
