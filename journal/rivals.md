# Rivals, and keeping them honest

The rivals plug into the simulator in place of the node, so traces, delays, clients and judge are the same code. A separate fast model was
the first plan; the simulator proved quick enough (one second for uninett2010), and one replay means one set of mistakes. `model` is the
shipped policy behind a one-node steward. It gave nearly the node's figures (141 false rejects against 143 on uninett2010) in half the time or
less, and was the laboratory.

The rivals get some gifts. They sync nothing, and a pairwise transfer takes two hops where a grant takes four and a sync. A real pairwise
system would have to log each gift first.

Twice a rival looked far worse than it is, through my own bugs:

- The token and the bands had over 350,000 false rejects a million on uninett2010. Their first messages went to nodes that had not started, and
  rivals repeat nothing. With a pause at the start: 6,100 and 35,000.
- Eager pairwise had 45,000 a million on `release`. It chose donors by known holdings and never learnt that releases had made an idle edge rich.
  Trying the sharer heard of longest ago after every other failure brought it to 531, and helped the calm one too (1,091 to 707).

Equal control traffic cannot be set exactly, so pairwise comes in two tempers. The comparison takes whichever rival has fewest false rejects,
and shows its traffic.

The instant floor is the design's: all free capacity is dealt before every request, busiest edge first, each getting its largest request. It knows
both from the whole trace. It is not a true lower bound. Giving more edges a usual request each can beat it, and the shipped policy does on a
100 Gbps link with 300 sharers (12,200 a million against 16,700). Nor can it be approached where it is zero, since it never waits for a refill.

The token is a stronger rival than the design's model suggested, when it has few stops. On `shift` at 12 edges with 20 s holds it had 22 false
rejects to the stewards' 26 and the floor's 25. It never rests, so it fails the idle-link target, and its lap grows with the cluster.

`bands` is the starting policy restated in the present messages. Its meter remembers for 2 s, not 1, and it is somewhat worse on uninett2010 than
the baseline commit was on real processes, where a refill is quicker.

The seer was added to learn how much of a miss on thin links is ours. It is the instant floor with better dealing: every step from one request size to the next, best first. It has 66 false rejects on
uninett2010, where the floor has 107. A separate script, on the ideal broker's fills, gave 65. It is not a proven bound either: it deals each link alone, and gives all of a link's edges the same sizes.
