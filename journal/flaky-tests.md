# Tests that failed by chance

One test failed once in CI, and that was enough to hold back a release. So every test that uses real time,
goroutines, sockets or processes was read and then stressed. Most of the failures were the product's fault.

## How they were looked for

The machine had 32 cores and a load average of 60 to 350, from other work.

| Method | What it is | What it found |
| --- | --- | --- |
| Whole packages, squeezed | Four to eight test binaries share two or three cores, with `-cpu` 1, 2 or 32, with and without `-race`. | The twin connection. |
| Each test alone | Each is repeated for six seconds, up to 2,100 times. | The send after a cancel. |
| `verify/e2e`, plain | The tests of commands run again and again. | The stale plan, and the port. |
| `verify/e2e`, with slow edges | A copy of the daemon sleeps at random: up to 400 ms at its start, 200 ms in a sync, 100 ms before a write to a peer, and 150 ms with the node's lock held. | The rescue, and the shared view. |
| `verify/e2e`, with `-race` in the edges | The harness builds them with the detector. | No data race. |
| `verify/shake` | Goroutines are held up for up to 20 ms at statements drawn at random. | The two tests of turns. |

Slow edges found the most for their cost. Those faults need one edge to lag the others by some 50 ms, at a moment
that a test reaches once. Many short runs of the few tests that use commands did better than runs of everything.

## The causes

| Test | Rate | Cause | Cure |
| --- | --- | --- | --- |
| `TestBlockWorksBothWays` | Once, in CI. | A connection was closed before it was forgotten, so a message could be sent on it. | It is forgotten first. |
| `TestARetiredEdgeLearnsOfItAndIsNotHealthy` | 2 of 7. | The retiring edge led the Arbiter and handed it over. The new leader had committed the drain, but adopts a plan only once it is saved, and meanwhile gave out the one before. | `GetPlan` waits for the plan that the leader has committed. |
| `TestEveryPairTalksAtOnce`, `TestNodesThatDialEachOtherKeepOneConnection` | 4 of 158. | Two nodes dialled each other. One gave up its twin as soon as it had the other's last handshake message, and the other read that end before it had adopted its own connection. It then reported a hang-up, failed its calls and dialled again. | The end of a connection waits for a dial that has only its last write left. |
| `TestHandlersEndWithTheirConnection` | 1 of 2,100. | A connection's context was cancelled before its calls were dropped, so a handler could still send. | A send looks at the context too. |
| `TestALostFolderIsRescued` | 1 of about 15, with slow edges. | `rescue finish` returned before every edge had its tokens, and the next command was refused. | It waits, as the other commands for tokens do. |
| `TestUpFollowsApplyAndRetire` | 2 of about 25. | An edge closed its ports in the background, and so could free its folder's lock before them. The next process found the port taken. This comes from reading the code: 64 runs of the test alone did not repeat it. | The ports are closed first. |
| `TestStatusNamesTheDarkMembersAndAttestingGoesOnWithoutThem` | 4 of about 85, with slow edges. | Each edge shares its view of the cluster for 900 ms, and each command picks an edge at random. So `attest all` acted on an older view than `status` had just shown. | Commands that act on a view ask for a fresh one. |
| `TestARetiredEdgeLearnsOfItAndIsNotHealthy`, again | Once in `.ci/run`, and 2 of 62 with the folders in memory. | Its peers queue the plan that retires it, and one sync later their transports discarded the queue and hung up. A quick disk makes that likelier, so slow edges hid it. | The link stays open for 2 s, for what is queued only. Then 0 of 79 failed. |
| `TestNewConnectionsDoNotQueueBehindCalls` | 1 of 329, squeezed. | The test summed the calls that passed 40 accepts. Go gives the processor away while a thread is held up in a system call, and a millisecond of that passed the limit. | Three quarters of the connections must each meet the same limit. With accepts queued behind calls, all 40 miss it by four times. |

The stale plan was a wrong answer, and not only a failed command. In the same moment, `apply` of the previous
topology would have said that the cluster already had it.

Three more were found by reading, and never seen to fail:
- `TestACrowdLetsAConnectionBeHeard` wrote with a call that gives the processor away, as above.
- The trial of a port listens on it. A child that is forked just then keeps the port until it starts its program.
- The clusters of the three old releases ran side by side, and one could be founded on the ports of another that was stopped.

## What CI does about the rest

`verify/e2e` holds edges to a few limits in real time. A backup must have a record within 100 ms, and an edge
that restarts must admit within 3 s. Those are the product's promises, so they stay. The package now runs after the
others, whose simulations take every core for a minute. It also resumes stopped clusters, whose ports nothing claims.

`.ci/run` asks no registry for what the machine already has, and gives the linter a cache of its own.

## Wrong guesses, and what is left

- The limits in real time were expected to fail most. On a machine with five times more work than cores, none did.
  `TestRegionCut` did when a sixteenth of all the daemon's statements were held up, which made the run four times as long.
  For `verify/e2e`, `SHAKE_ONE_IN=100` is enough.
- Three tests failed in one minute of slow edges, a load average of 400, and syncs of 160 ms on average. In `TestFaultsScenario`
  a wiped edge could read nothing for 12 s after its restore, and in `TestUpFollowsApplyAndRetire` a new edge said that it
  was cut off. The disk is the likely cause, but that was not shown. The third is next.
- An edge that holds nothing of a full link can starve if messages are slow. When a quarter of the edges take up to 80 ms for
  each write to a peer, or 150 ms for each sync, the woken edge of the hand-off tests got at most 10 admits of 1,250 in 25 s,
  in 8 trials of 84. The link was 98% reserved or more, so no promise was broken. The others seem to use freed slack again
  before a recall reaches them. It is not fixed, and was never seen without added delays.
- `TestEdgesDieWithUp` failed once with an EOF where it expected a refused connection. Another program had probably been given the killed cluster's control port.
  `fault` now reports that no cluster is running if the port hangs up, or gives an answer that a cluster would not.
- A pause inside a raw system call crashes Go, so `verify/shake` leaves out the files that link to the runtime.
- The two tests of turns fail when they are shaken, since a pause gives the processor away. That is not a fault.
- Two runs of `verify/e2e` on one machine can meet. `init` claims no ports, so a cluster that `bench --nodes` runs can
  share its block with a new one. This was seen once.

## A change that lost a race with itself

`TestCommandsGoPastAnEdgeThatIsCutOff` failed once on a loaded machine, after 11 s, with "another change came first". By reading, the command had taken an old plan from a leader that was cut off and did not know it yet.
That leader held the proposal for 10 s, which was all of the command's patience, so the next edge's refusal was final. A change that is refused in that way is now derived once more, whatever time is left.
The test is unchanged. The race was not reproduced, so the fix rests on that reading.

## The doors' tests, squeezed

The tests of the gateway, the uplink and the doors came after the search above. At 9847608d they and other suspects ran with `GOMAXPROCS=32` on two or four cores that other work shared, at a load average of about 170.

| Tests | Runs that failed | Cause |
| --- | --- | --- |
| The gateway's package, the client's searches, the server's holds and turns, the peer transport, `verify/doors/rx` | 0 of 14, 34, 23, 12 and 4 | |
| The uplink | 2 of 39 | The process's own stall counted as its server's silence, which is fixed. One test also raced with its own set-up. |
| `verify/doors/gateway` | 1 of 3 | An edge rightly said that its disk was not saving, while ten builds began on it. |
| The rolling upgrade, the evenings and the fault trials of `verify/e2e`, all at once on four cores | 2 of 2 | Starts took 7 to 10 s, and a restart missed its 3 s. Sessions of 45 s were gone after a test took 100 s to reach its fault. Two runs of `bench` left no record, for a cause that the test did not show. It now does. |

So the tests on real processes still need a disk that syncs within 2 s, and more than four cores. Their limits are unchanged.
Repeating the tests in virtual time found [one more](bugs/a-test-forgot-the-rx-greetings-spread.md).

`TestBenchPassesThroughEveryFault` then ran as eight copies, or about a hundred processes, at low priority on two cores that other work shared. Two failed, and each left its record.
The judge counts an edge as up from 1 s after its process was spawned. In one run a backup began to listen 1.4 s after its edge, so what its edge answered meanwhile was called lost. In the other, an edge took 3.7 s, was killed again, and outlasted a read's 10 s.
Both readings come from the logs. Counting the second from when a process listens might pass both, but is less strict, so the test is unchanged. No run without a record came again. The cluster's first start took up to 12.5 s, so a start that timed out is the likely cause of those.
