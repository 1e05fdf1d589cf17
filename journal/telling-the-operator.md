# Status that names the remedy

**Problem.** `status` called an edge with a dead disk ok, and after a blackout it called every edge unknown and named no member. It knew only what stewards'
leaders knew, and those are what a blackout takes away.

Asking every edge would be exact, but costs 1,000 connections from a node with one core, at every refresh of the page. So there are three sources, cheapest first.

1. Each renewal carries the edge's condition: release, disk, clock, trust in its disk, and refused bandwidth by link.
2. The search for a leader used to throw away the answers of nodes that did not lead. Those are exactly the members, so they now say who is dark, waiting or lost.
3. Up to 64 edges that no steward hears from are asked directly, for at most 750 ms. That tells a dark machine from one that runs but is stuck.

The price, at 1,000 edges (`BenchmarkRefresh`, one run each on a busy machine): a refresh costs the serving edge 21.7 ms, against 13.7 ms before. Decoding rose
from 7.4 to 12.9 ms, because the condition is repeated for each of an edge's stewards, and JSON from 4.0 to 6.3 ms. At one refresh in 5 s that is 0.4% of a core, so
it was left. With dead edges, `status` took 0.6 s on six processes.

The sentences are made in the edge, not in the command, so that the page and `--json` have the same advice. The first real run had two dark members and a third with
a failing disk, and the advice was "enough members run", which was true and useless. It now names the dark ones first whenever there are any.

**Refused demand.** A counter for each edge and link would be exact, but is 320,000 series on a full mesh of 400 edges. Totals sent to the leader would need state
that a failover loses. Each edge instead keeps two one-minute sums for each link and sends its estimate, and the leader only adds up. That is one series a link.

**Ending fences.** The first version waited for each edge's fence to end, 64 edges at a time. A refounded steward ends its fence only when every awaited edge has
its order, so a larger fleet would have waited for itself. All orders now go out before any wait. A plain `fence end` also frees dead edges, and an edge that is
merely cut off looks dead to every peer. The command therefore tries the edge's own API port first, and refuses if it answers.

**Moved machines.** With new addresses suggested to the transport, the cluster found itself again, but the command could not verify a certificate that names the old
host. Accepting any node of the cluster would have let one leaked key stand in for every edge. The command checks the edge's name instead, which also stops a
reservation from going to the wrong edge when two machines swap addresses. Five edges, restarted with every IP address changed, took the new topology in 0.5 s.

**The feature version** has only one value so far, and already does one job: the released command decodes a plan, drops the fields that it does not know, and
would have proposed it without its tokens and classes. It drops the version too, and that is refused.

**Advice that works as printed.** A steward's summary says only that an edge has some fence. Whether `--keep-restored` alone would leave one depends on the edge's
ancestry, so `status` asks up to 64 fenced edges, and adds `--every-fence` with its risk if any has an earlier fence. Past 64 it says that the flag may be needed. Silence
here does not make an edge silent, since its stewards still hear it. The tests take the command out of the output and run it.

A refounded steward's fences belong to no account, so edges in doubt read as ok, and the only advice was a bare `fence end`. An edge that is awaited or in doubt
now has the health `FENCED`. And when no replica is left, the founders stand in for the members, which is how a retired edge came to be listed as lost.

**Cut off from the machines.** Counting nodes misjudges a partition between many edges and a few steward machines: the edges are the majority, and hold no ledger. So the
machines are counted by themselves, with the same rule of half. That applies only while a steward has no leader in reach, or a network that has listed its first machines and
not started them would be called cut off. The price is that machines which are dark for good look the same, so the message names the stewards and points to the runbook.

**An edge named `all`.** The parser cannot refuse the name, since a cluster that has it must still apply its own topology. The commands that add a node refuse it. For such
an edge, the advice `fence end all` would have dropped every edge's restored reservations, so advice says `edge:all`.
