# Thrifty appends, and fewer receipts

## Where the messages went

In 15 s of simulated `evening` at 400 edges with seed 7, a request cost 0.303 appends and as many acknowledgements, 0.201 shipments to backups, 0.040 receipts and 0.022 pings and answers.
Heartbeats and notices of commits cost nothing, since appends already stand in for them. So there was nothing to gain by joining the heartbeats of stewards that share machines.

## Appends

A commit needs two of four followers. A busy leader sends the other two their entries with the heartbeat, or as soon as a prompt one has taken half as long again as usual.
This was [built once and taken out](who-leads.md#pacing), when steward machines seemed to have packets to spare. By itself, over 8 s, it took Raft from 0.652 to 0.349 a request, and the busiest machine from 4,639 messages a second to 3,485.
False rejects were 2,369 and 2,367, and the median refill 10.84 ms and 10.95. [The float's entry](float.md#what-it-gains) has other scenarios.

- The prompt followers are the quickest, with a preference for those that campaign first, since only a voter with the whole log can win. A fixed pair would make every commit wait for a far or slow one.
- When both die, one commit takes about two and a half round trips. A follower whose disk turns slow loses its place within two heartbeats.
- For up to a heartbeat, a committed entry is on only three disks. Losing just those three at once was always beyond what a steward survives unaided, but it used to need worse luck to lose an entry by it.
- A test of slow disks began to fail, and showed an older fault. An acknowledgement stated the sync time from before the sync that it waited for, so a slow follower could look quick and be handed the lead.

## Receipts

A backup refuses a shipment that does not follow its copy's end, so in a steady stream each shipment checks the last. Asking once a second took receipts from 0.040 to 0.015.
Frames leave exactly as before, and the last shipment is still checked after 500 ms. A backup that dies under load is noticed up to 0.6 s later.

I weighed two ways to ship less, and built neither. Gathering for 90 ms rather than 80 would save 0.02, and halve the margin under 100 ms. Counting the 80 ms from the oldest unsent frame would save about as much,
but the two backups would drift into step, and so miss more of the log between them.

A nearly idle node (`steady --rate 1`) went only from 17.7 messages a second to 16.7 among 24 edges, and from 12.2 to 11.2 among 120 with steward machines. The rest is heartbeats, renewals' entries, the clock's pings and the frames that log each renewal's witness.

## A paused leader

Among edges, followers waited three beats and a stagger, which is 350 ms. An append could stand in for a heartbeat that was due a whole beat later, so a live leader might be silent for 200 ms.
That is now 150, and the first voter campaigns after 270. In the package's test a busy group commits within 300 ms of the pause. The price is that a leader whose process stalls for 270 to 350 ms is now replaced.
It has not been measured on real processes. Steward machines keep their timing.
