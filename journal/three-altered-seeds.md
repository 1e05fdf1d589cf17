# Three seeds that read as altered

Chaos seeds 9000000372, 9187000067 and 9221000455 failed on 12264e8 with "which no request made it". Printing the checker's
claim, its open requests and the process's plans at the violation showed three unrelated causes. All three are fixed.

## 9187000067: the checker took a name for the wrong link

A plan renamed `link1` and gave that name to a new link. The edge had just restarted, and records a renaming only once its run
is confirmed, so it showed the reservation exactly as acknowledged, on `link1`. The checker allows for that, but gave up the allowance
whenever any Modify with a route was unanswered. One was, although it could not have put the reservation on the new link alone.

An unanswered Modify now decides what the names mean only if one of its choices leads to the links that bear them now, or names
the path that is shown. The answer to a Modify itself is still read by the present names. Accepting either reading everywhere would
have been shorter, but would pass an edge that answers a change of route with a stale name.

The first guess was the class, which the answer shows as `tv` although none was given. That is right: it is the plan's last.

## 9000000372: an older plan took a class away

Plan 7 added classes, and the edge admitted one reservation as `call`. It stopped cleanly, its disk was put back, and it took over its
closed log from a backup while it had only plan 6. `compareNames` could not tell a class that a plan does not have yet from one that
was removed, so the edge recorded a change and showed the reservation with no class. The given class stays in the route, so the newer plan brings it back.
A link's renaming could be undone in the same way, since `route.named` noticed an older plan only by a missing link.

| Option | Verdict |
| --- | --- |
| Let the checker accept it | No. Nobody removed the class. |
| Show the given class if the plan has none | It passes this seed, but not one in which a class is added to others. |
| Always show the given class | It removes the cause for classes, but changes what the API says of a removed one. |
| Record the plan's rank in the log, and treat routes as not `named` under an older plan | Chosen, since it covers links too. Only the routes that the older plan would rename give `unavailable`, until the newer one arrives. It adds one optional key to the logged state. |

The first fix covered only a closed log. A second reader tried a power cut in its place, and the merge still gave the restored reservation the older names. It now keeps the copy's names, and its plan's rank.
That in turn let `fence end --keep-restored` keep reservations which the edge could not list yet, as seed 16000018070 showed. The order is now refused until the plan has arrived.

## 9221000455: the clock had no room for drift

The edge's wall clock was slewed, and at a restart it was nearly 250 ms ahead. Peers whose own clocks were ahead confirmed it within
`Tolerance`. The time then gained 1,200 ppm, which is the oscillator's drift plus what `followDrift` follows: three admits show
249.68, 249.96 and 250.34 ms. `Lead` counts that drift, so no capacity is freed early. But `Tolerance` plus `Accuracy` is the whole of the
250 ms within which a ttl is said to be counted, and trust lasts until peers dispute the time by `Tolerance` plus half a round trip.

| Option | Verdict |
| --- | --- |
| Add the drift to the promise and to the checker | No. It weakens both. |
| Refuse a ttl while the clock's bound is over 250 ms | Not built. A sound edge that is cut off has such a bound within seconds, and would stop admitting. |
| Steer toward the peers when they no longer confirm the wall clock | Not built. One faulty peer could then drag a sound clock along without limit. |
| **A peer confirms a time only with 13 ms to spare** | Chosen. That is all that the time can stray in the 10 s for which a reply counts. |

Two sound clocks at opposite ends of their 50 ms now need a round trip under 174 ms to confirm each other, where 200 did. Past the 10 s, an edge with a faulty wall clock may stray as one that is cut off always could.
The guarantees now say that of any edge that no peer confirms, since a peer that is heard can fail both to confirm a time and to dispute it. The checker is unchanged.
