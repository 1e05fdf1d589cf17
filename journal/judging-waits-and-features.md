# Judging waits, groups, classes, options and fibre cuts from the clients' side

## The problem

The judge believes only what clients sent and got back. Five new features each hide something from a client. A `wait` hides the
first decision. A group and a class make a link's load something other than a sum. Options make the rate depend on the answer. A move
to a protection path happens with no call at all.

## A wait hides the first decision

| Option | Why, or why not |
| --- | --- |
| Send `wait` with every request, and have the answer say that it waited | The headline would rest on the edge's own word. An edge that never set the flag would have no false rejects. |
| Run twice, with and without `wait` | The two figures would not be of the same run, and a full-size run takes minutes. |
| Send the first try bare, and repeat a "quota on its way" at once with `wait` | Chosen. The client sees both decisions, and the edge's real waiting code runs for just the requests that would have waited. |

The choice costs the caller one more round trip than a real `wait`, and shows the policy one request twice, as any retry does. It
does not exercise waiting for a better option while a lesser one fits, since the bare first try takes the lesser one.

## Groups and classes

A link has one band for each class: what that class and all after it hold. A group counts in a band at the highest rate among its
members in that band. The sweep keeps this by differences, with a short list of distinct claims for each group, so a thousand viewers of
one channel are one entry. A random test compares it with the definition after every step.

A rejection of a group's member on a full link counts as false if the group already flows there. The plain definition would excuse it, and
so would not notice an edge that ignored groups.

## Moves

A client learns of a move from the edge's events, so it has two times: the one that the edge states, and the one at which it heard.
Using the stated time for both ends could convict a correct edge, since a protection link runs at its limit and the edge's calendar is
not the client's. Using the later time for both would leave the old links too full. So the reservation leaves its old links at the stated
time, joins the new ones when the client hears, and in between holds only what the two routes share.

Since clients read every event in such a run, the judge also checks that each admit and release has exactly one.

## What we got wrong

- The first check for admits on a dead link looked at when a request was sent. Two requests that were sent 25 and 176 ms before a
  `link-up`, and waited past it, were convicted. It now looks at the acknowledgement.
- After `fence end --keep-restored` the judge reported 2 lost and 6 revived. They were the last 22 ms of a lost disk, which the operator
  had just attested away. Such records are still held to the backups' 100 ms, and are live only until the attestation.
- Owners were first given to every request with any term, so a trace that only renewed could not be run against the earlier release.

## Cost

`BenchmarkFullSize`, 7.5 million rows, alternating with 14e712e on a busy 32-core machine:

| | Time | Allocated |
| --- | --- | --- |
| 14e712e | 1.2 to 1.4 s | 692 MB |
| Now | 2.5 to 2.8 s | 407 MB |

The steps are now generated twice, once to count and once to place, in place of being kept unsorted. That and the general bands doubled the
time. We kept it, because memory is what limits a judge of 1,000 parts, and the run itself takes far longer: `evening` at 1,000
edges for 20 s (11.6 million rows) took 5 min and 6.0 GiB in the simulator, and 20 s and 1.9 GiB to load and judge again. In a profile at
400 edges, about 80% of the simulator's time is inside the nodes' steps, so there was little to gain in the clients.

## The focus

The report used to plot the link that a scenario named. It now plots the one that refused most, which is known only at the end, while a
steward's books must be sampled during the run. Sampling all 5,000 links would take about 120 MB in the simulator and load the leaders on
machines. So a run samples the named link and whichever has refused most so far, and the plot shows the books from when sampling began.
