# Remembering how wrong the time was

## The problem

An expiry and a lease are stated in the node's time as it then is. Two bugs came from judging them later by what the clock knows only of the present.

- An edge that was 150 ms fast knew that by its peers' wall clocks. Once those were set to join it, it freed room 85 ms before a stated expiry.
- An edge that had been frozen in a cut tied its battery clock to the frozen time each second. After a power loss it spent a lease that had ended, and a link was booked to 174%.

## The lead

- **Always hold room for 250 ms.** It needs no state. But every sound cluster would hold each expired reservation 185 ms longer, and the independent check's count for the fifth promise would have had to be loosened from 65 ms.
- **Remember the greatest lead (chosen).** The edge keeps it for one to two times `max_ttl + lease`, and forgets it when it holds nothing. Only an edge that has been cut off or fast pays. This replaces the rule for leaps, which was a special case of it.

At first a start took the lead to have been 250 ms, and a test that wants room back 100 ms after an expiry failed after a reboot. So the log has it from feature version 9, in a frame that is written anyway. Below that, a start still assumes 250 ms.

That test still failed, since the bound is 250 ms whenever no reply is at hand, as for a moment after each change of plan. What is remembered is therefore the last bound that replies gave, and the drift since.

It is capped at 250 ms. Two sure peers that are an hour slow raise the bound to an hour while they last, and that must not outlast them.

## The freeze

- **Stop sighting the battery clock after a freeze.** The old sighting would count the freeze toward the ttls of what was admitted after it, and so free room early.
- **Forget the freeze when a peer confirms the time.** Peers on the same hypervisor confirm a frozen time.
- **Carry the loss in the sighting (chosen).** A sighting already had a part that a lease counts and a ttl does not, so the format stays, and 0.9.0 reads it rightly. The loss is the most that the battery clock has been ahead, so many short freezes add up. It ends when the time is put right, or when every lease from before it has ended.

A loss under 100 ms wears off at 500 ppm, or a battery clock that is slightly fast would shorten every lease. The 250 ms that a rebooted edge takes off its lease cover that.

## Frozen peers

That fix left an edge without `trust_rtc`, whose downtime is measured by peers that were frozen. A tester showed on real processes that the edge need not even be frozen with them. It can be off meanwhile, and boot with a wall clock that is right.

- **Read the battery clock without `trust_rtc`, only to shorten leases.** It tells a freeze from a wall clock that is merely fast. But every trusted edge would poll it, each start would have to wait up to a second for a reading, and most machines set that clock. It was not built.
- **Count the wall clock (chosen).** A boot sets it from the battery clock or the hypervisor, so it has the same news at once. A time from the battery clock had that rule already, and the fix removes the condition and its flag.

Frozen peers and a fast wall clock look alike, so the lease is shorter in both.

## What it cost

A reserve and its release took 4.2, 3.8 and 3.4 µs before, and 3.5, 3.7 and 3.5 µs after, in `BenchmarkReserve` on a busy machine. That shows no difference.

The checker had let any steward reclaim early by the whole step of some fast clocks. It now allows only the lead that the steward's own members have shown. Of 1,000 fresh seeds, 157 had such clocks, and none of those failed.

## What is left

Without `trust_rtc`, the peers that measure a downtime may have been frozen while they heard no other node, and the edge may boot with a wall clock that is as far behind. No clock that the edge reads has then run through the freeze.
