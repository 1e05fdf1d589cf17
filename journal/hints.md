# Hints

## The problem

On a thin link there is too little free capacity to put one request at every edge, so [no dealing halves the false rejects](the-oracle.md). What is missing is knowing where the next request will come.
Callers often know that a moment ahead. A prototype that held slack for each hint took `evening` from 5,566 false rejects a million to 11, but it trusted every hint.

Two needs pull apart. A hint must fetch any rate that fits, which can mean all of the other edges' slack. And a caller whose hints never come true must not keep those edges bare.

## The design

- **A hint is use that has begun early.** The edge takes it off its slack and asks only if that leaves its band. So a hint on a roomy link costs no message, and its Reserve causes no second ask.
- **It guards nothing.** Any request at that edge may take the slack.
- **The steward serves moves, then retries, then hints, then bands.** One hint may take all the room, and the others half of the rest. Once a request on the link lacks slack, no hint keeps more than half.
  On a split link, hints come after the retries of every block.
- **A caller, that is, a token, has credit on each link of an edge.** It may let three hints lapse, and three more for each that comes true, counted by rate. After that it is doubted: all doubted hints together get a quarter of what is free beyond two large
  requests for each sharer. Hints that come true restore it, and so does a minute with no lapse.
- **An edge keeps 1,024 hints**, shared among tenants by the rule for waits, and by the same rule among each tenant's callers. While places and credit were only a tenant's, one faulty program used up its siblings'. A tenant's hints and reservations together stay within its `edge_limit`.
- **A hint that is ignored gets the same answer.** Its caller could do nothing else, and a metric counts it. Only a wrong hint is an error, so that a mistyped path is seen.

| Considered | Why not |
| --- | --- |
| Recalling hinted slack before idle bands | On a thin link the bands are all there is, so a hint would fetch nothing. |
| Pricing a hint in the market, by its odds and the time that it waits | A large hint then loses to the other edges' stock, and gets a part that is of no use. |
| Ignoring a doubted tenant's hints | One faulty program would end the gain on roomy links for all of its tenant's callers. |
| Credit for a whole edge | True hints on busy links would pay for hoarding a thin one. |

These four were reasoned about, and not built.

## What I got wrong

The steward first told the edge how much of its hints it was *not* serving. Under a flood, hints end faster than advice comes, and the edge kept 83% of a link for them. It now hears how much *is* served.
Then a steward that had timed an edge's hints out said that it served them all. The edge believed that it was owed 756 Gbps, and never told of an honest hint. `TestHintsThatNeverComeTrueStarveNobody` found both.

## Figures

False rejects a million, on `evening` with 400 edges, seed 7 and 15 s. These come from `experiments/dealing`, altered to give hints and to float grants.

| Callers | False rejects | Messages a request, to move quota |
| --- | --- | --- |
| Give no hints | 5,014 | 0.39 |
| Hint 10; 20; 30; 300 ms ahead | 149; 7; 9; **1,826** | 0.47; 0.49; 0.51; 0.79 |
| Half of them hint 30 ms ahead | 3,180, of which 80 had a hint | 0.45 |
| All hint, and add 0.3; 1 false hints for each true one | **246; 4,657** | 0.88; 1.53 |
| Give only false hints, one for each request | 5,433 | 0.72 |

So hint late, and only what is likely. A hint occupies slack for as long as it stands, and a false one stands thirty times as long as a true one. False hints alone cost the others 8%.

The whole simulator, with `--hint 30ms --seed 21`, has 19 on `evening` and 1.4 on `backbone`, where the release has 5,397 and 5,183. All rejects fall only from 3.5% to 3.0% and from 4.3% to 3.8%, since most become true ones.

On 16 real edges of one machine, `bench --scenario rings --edges 16 --rate 800 --hold 16s --duration 13s --seed 21` sends 7,293 requests. The build before hints had 27, 32 and 50 false rejects.
With `--hint 30ms` there were 0, 0 and 1 over the stream, 0, **9** and 3 over JSON, and 0, **19** and 0 over unary gRPC. The host stalled in the two worst runs, whose p99 was 72 ms: longer than the notice.
