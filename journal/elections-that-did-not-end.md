# Elections that did not end

## The problem

At 20,000 links, one steward machine's crash caused 13 to 19 elections, and on a busy host they never stopped.
`benchmarks/elections/elections.py` shows it on real processes: 40 edges, ten stewards, five steward machines of one core each, and a hot spot that moves every 2 s.
It kills one machine after 20 s, and counts for 20 s more. The last release held 145 elections before the crash and 122 after it.

## The causes

We logged the reason for every handover and campaign. A takeover costs about 25 µs for each edge on each link, since the new leader hears of every share and deals every link afresh.
That is 0.4 s of a core at 20,000 links and 1 s at 50,000. It then caused the next change in four ways.

1. **It read as a slow disk.** A sync was timed until the node heard of it. That took 100 to 300 ms on a busy leader and 1 to 5 ms on an idle follower, on the same disk, so the leader handed over within a second.
2. **It read as a dead leader.** Steps lasted up to 260 ms, and followers campaigned after 170.
3. **Every input paid for a slice.** Each sync's report and each batch of messages ended in a slice of up to 80 ms on a shared core. A dozen queued for the lock, so a report came over a second late, and the leader resigned.
4. **The wrong member won.** After a hang-up the lowest id won a tie, and handed over to the next seat 5 s later. So even a quiet crash could cost two elections.

## What each change gave

These are single runs on a 32-core host that other work kept at a load of 11 to 84. "Busy" gives half of each machine's core to a spinning process. The killed machine led two stewards, unless a number follows "of".

| Elections after the crash | 20,000 links | 50,000 | 50,000, busy |
| --- | --- | --- | --- |
| The last release | 122 of 4 | | 34 of 5 |
| Only: the timer's goroutine yields first | 149 | | |
| Only: a sync under a backlog is not timed | 3 | | |
| Both of those | | 19 | |
| That sync rule, and no election timeout at all | | 6 | |
| That sync rule; a handover and a timeout priced by the steward's size; ties go by seat | | 2 | 8 |
| And the timer yields | | | 6 |
| Or, in its place, one goroutine takes the slices | | 2 | 2, 2, 2, 2, 7, 9, 10 |
| And slices a quarter as long | | | 2 |
| Or, in their place, **a strained leader asks for more time** (shipped) | 2 | | 2, 2, 2 |

The shipped row also gave 2 with the five machines on three busy cores. Two of the seven runs above it deferred the slice always, and not only under a backlog. The 9 and the 10 were at a load of 59 and 83, and the shipped row's at 63 to 84.

`replica/pace.go` has the rules. In `pace_test.go` a takeover holds a node's messages and syncs back for 3 s. With short delays, one crash there gave 4 to 7 leaders without the sync rule, and 20 without the longer timeout. With long ones it gives 18 unless the leader says that it is strained.
A disk that is slow only while it leads gave 43 leaders in two minutes, and gives 9 now that it stays away twice as long each time.

## Wrong guesses

- **Go's scheduler.** A goroutine that returns from a sync waits in the global queue, so we made the timer yield. That changed nothing, since the wait was for the lock.
- **Shorter slices** halved the long steps and saved no election, so they stay as they were.
- **A longer timeout for everybody** would have had to be seconds. A leader knows when it is strained, so it says so.

## The cost

- A leader that is killed is replaced at once, as before. One that vanishes is waited for half of the largest steward's takeover longer, and 600 ms at most. If it vanishes while strained, the wait is three takeovers: about 3 s at 50,000 links, and 5 s at most.
- A leader stays on a slow disk until that has cost as long as all its takeovers would.
- Only the first seat, or an earlier one in the steward's region, wins the lead back for its seat.

## What is left

A takeover is no cheaper. Followers could keep their allocators warm, at the price of that work on five machines. At a cold start the first machine that is ready still wins most stewards, and hands them on after 5 s.
