# Making scenarios that stay full at any size

## The problem

An empty network tests nothing, and three needs pull against each other:

- Holds average two minutes and runs last 30 s, so links cannot fill during a run. They must start full, in a stationary state.
- Standing reservations must fit in the links, yet each of 400 machines generates only its own edge's rows.
- The same scenario must be as full at 3,000 reserves a second on one disk as at 250,000 on a fleet.

## What was chosen

Traffic comes first and capacity second. Each flow (an edge and a path) gets a carried rate, and each link's capacity is
the load of its flows over a fill that was dealt to it. A flow that crosses a full link then asks for 20% more than it was
sized for. The usual way, to fix capacities and solve for blocking or run a warm-up, was not built: a warm-up needs every
edge's rows, and a fixed point gives only expected fills, which the drawn rows would overshoot half of the time.

Each flow has its own random stream and its own budget of standing bandwidth, and the budgets over a link add up to at most
99.5% of it. So the rows fit by construction, and any subset of edges has the same rows as the whole. Full links start at
99.5% because a 20% excess with two-minute holds adds only about 0.15% a second.

What is left of a standing hold is a uniform share of a length-biased draw. For a log-normal, the length-biased law is the
same one with its mean moved, which is why holds are log-normal.

## Results under the ideal broker

The conditions are 15% of links past 90%, 5% past 95%, and 1% rejected. The first calibration met them. Seed 0:

| Scenario | Standing | Past 90% | Past 95% | Rejected |
| --- | --- | --- | --- | --- |
| steady, 400 edges | 5.96 M | 22.6% | 10.8% | 3.4% |
| stadium, 400 | 5.95 M | 22.3% | 10.5% | 4.2% |
| shift, 400 | 5.96 M | 24.6% | 16.9% | 6.0% |
| mesh, 400 | 5.88 M | 22.6% | 10.1% | 4.0% |
| steady, 1,000 | 14.96 M | 22.4% | 11.9% | 3.6% |
| worst of those four and 10 seeds, 12 edges | | 25.0% | 10.0% | 3.6% |
| the same, 400 edges at 3,000 a second | | 23.4% | 14.2% | 3.8% |

`go test ./internal/scenario -run Full -v -full` prints the 400-edge rows. Generating runs at 5 to 12 million rows a
second on one core of a busy machine.

## What was wrong at first

- **Steady was too easy.** Its widely shared links were either thin or had gigabits for each sharer. The hard case for the
  95% promise is a link that only just is not thin, so every edge got a second light path, over the `meet-gw` links: about
  1.5 Gbps a sharer, one at 94% and one full.
- **Two scenarios never reached the interesting range.** After the mass release, `release` climbed back only to 88%, and
  `wake` stopped at 93%. With heavy tails a link approaches its new level far more slowly than the mean hold suggests. Their
  demand was raised until both pass 95%.
- **`idle` was not silent.** An expiry rounded to whole seconds could land just after the silence began. A test found it.
- **`sizes` has too many small standing rows at low rates**, because a small flow's budget cannot hold a 1 Gbps request and
  is spent on smaller ones. Making those requests rarer (0.5% to 0.1%) cut the excess from 39% to 21% in a small test. At
  full size it is 2%. Fills are right either way.

## Choices that affect the figures

- The edges' Zipf exponent is 0.5, so the busiest of 400 has 20 times the quietest's rate: about 1,300 a second and 155,000
  reservations. At 1.0 it would have 15% of the network, which would measure one overloaded machine. `--skew` changes it.
- The stadium's hot edge keeps a base of 200 requests a second when a large network is slowed down, as far as 1,500 a second
  in all. Scaled with the rest, its link would be a few tens of Gbps for 301 sharers, and the run would measure a thin link.
- At 3,000 a second on 400 edges, about a fifth of all links are thin, against 4 of 2,000 at full size. False rejects from
  such a run are not comparable with full-size ones.
