# A grant just before a reroute had no room

**Found by** chaos, once it [judged the real traffic](../room-for-moved-traffic.md#how-chaos-judges-it). A model tester repeated it on real processes, with a proxy that delayed the proposal of an `apply`.

**How it showed.** An edge booked a film of 700 Mbps after the command had read the books, and died. Another edge then booked 480 Mbps of the link of 1 Gbps to which the film had moved. With 0.9.0 it booked all of it.

**Cause.** A reroute copies each edge's charge, but the old link's steward goes on granting until it has the plan. The copy was taken for a bound before it was one.

**Fix.** A copy that was read before that steward had the detour has a `Ceiling`, which is its link's capacity. The new link's steward grants only what would be free if the charge had risen that far. That ends when the edge has counted, or when a later plan has read the charge again. The leader of `core-s1` makes that plan after 0.3 s, if some rerouted edge has not heard. An edge that is silent and charged nothing keeps its detour until then too, since it may have come back meanwhile.

| Option | Outcome |
| --- | --- |
| The old links' stewards promise to grant no more before the books are read. | Argued only. Each reroute would wait for a commit at each of them, and a command that dies would leave a promise that only a clock could end. |
| Freeze the whole ceiling, as for a steward that does not answer. | Argued only. Every reroute would recall all slack of the new links and call them full. |
| Hold back grants, recall nothing, and let moves through (chosen). | The other edge now books 240 Mbps. Requests that wait are served, and slack can be spent as before. |

**Cost.** With every edge in touch, new requests get no more quota of the new links for a round trip. With a silent one that lasts about 0.3 s, and costs one more plan. It lasts longer if `core-s1` or the old link's steward loses its leader in that moment. On real processes a large request was admitted after 0.38 s, and after 3.6 s when that leader was killed. The field is new at feature version 9, so the fix begins at `finish-upgrade`. The simulator's `primetime` has the same admits, false rejects and messages as before, but its cuts make no detour.

**What stays.** A `link-down` makes no detour for a protected path on one of whose links the edge holds nothing. An edge that cannot hear the declared link's steward could be granted that link afterwards, and is copied within 5 s. That was only argued.

**Tests.** `TestAGrantJustBeforeARerouteHasRoom`, a planted bug for it, and `NO_CEILING` in `verify/model/displaced.pml`. The checker no longer leaves such reservations out, and 400 chaos seeds of the kinds that have detours had no failure of this rule. It judged 1,501 admits beside moved traffic in them. The stories and chaos now make the second plan, as the leader does.
