# Whole paths for tenants, true retry advice, and what is stranded

Model testers found these faults of 0.8.0 on real processes. Each told a caller or an operator something that was not so.

## A tenant booked only the last hop

`links` could be any subset of an edge's links. A tenant that named only its last hop held 2.4 Gbps behind a shared link of 1 Gbps.

| Option | Why it was or was not taken |
| --- | --- |
| Charge the whole path that contains the links | Several paths may contain them, and the answer would show other links than were asked for. |
| Forbid `links` to tenants | It breaks tenants that book both a path and its protection. |
| Demand the whole of a path or a protection | Taken. The edge builds one index of its paths for each plan, when a tenant first names links. |

The check sits in two places, because there are two questions. A route that a request *names* is an error in the whole request. As a refusal of one option it would have
hidden the `LINK_FULL` of a better one. A route that a reservation *already has* is checked with the tenant's classes, so it can be lowered, released or moved, but not extended.
We considered renewing what was booked before the upgrade. But nothing in the log tells it from links that a later reroute has left behind, and in both cases the traffic
crosses links that do not count it. Renewals would keep that hole open for ever.

A misspelt name in `paths` cannot be a parse error, since `route --down` may take a path from every edge, and that file must still apply. So only a name that is new to the tenant must exist.

## Retry advice on a full link

`LINK_FULL` advised the time of a refill, about 26 ms, so one obedient caller asked about 40 times a second.

**A constant second failed.** It was the simplest fix, and every other lasting rejection advises it. But two fault tests in `rig/retries_test.go` failed on every seed: where a link
lacks room for only a moment, they want an obedient caller admitted within 0.5 or 1 s of the room's return.

The advice is now a tenth of the time for which the share has been refusing, between the refill's time and one second. A caller thus learns of room late by at most a tenth of the wait so far.
The spell ends when a request of that size fits and the link is no longer full. On real processes the caller made 12 tries in 10 s.
The policy still holds slack for the short time, and is not told of the longer advice.

The edge cannot do better than guess. It does not know when other edges' reservations expire, and most end by release.

## Refused demand

Each retry was added to a sum of two fixed minutes. So 25 Mbps read as 8 to 14 Gbps, and the figure lasted for up to two minutes.

| Option | Why it was or was not taken |
| --- | --- |
| A set of all refused ids | A flood makes 60 million a minute. |
| A set with a bound, past which every try counts | It is wrong by the number of retries exactly when a crowd is refused. Not built. |
| Two Bloom filters by turns | When they fill, demand reads as nothing. They also cannot follow an id across a window's end. Not built. |
| A sample by the ids' hashes, weighted by rate | Taken. A retry is sampled as its first try was, so the estimate does not depend on retries. |

Each link of an edge keeps at most 1,024 ids, in 40 KB, and nothing while it refuses nothing. The sum is exact up to 896 ids. With 3,000 and 200,000 ids of mixed rates, it was within a tenth in each of 15 rounds.
Counting a rejection takes 12 ns for one id, 92 ns among a thousand, and 4 ns in a flood (`BenchmarkDemand`, on a shared Xeon).
The members of a group count once, since they would share one stream.

The policy does not read this figure. With both changes, eight scenarios at 30 edges rejected the same share of requests as 0.8.0 did, to two decimals.

## Stranded reservations, and edges with no path

An edge now tells its stewards how many reservations are stranded, and their bandwidth. A report can catch reservations that are about to move, and would then stand for 10 s.
So `status` asks each edge that reports any, as it asks the silent ones. Whether an edge has a path needs no report, since the plan and the stewards' books say so.

`/healthz` fails for an edge with no path only once it holds nothing. Until then a balancer must let its callers release.

## Unknown is not nothing

The page said "frozen: nothing" while a steward had no leader. Reading each other figure for the same fault found four more. The count of links left out that steward's.
Refused bandwidth left out the edges that are cut off, which refuse most. "Last minute" showed 0 when the page had just opened. And `status` gave an edge that it had never heard no rejects.

## The units, and dialling

The units lacked netlink, with which both programs learn a loopback caller's account. Comparing the code's system calls with `systemd-analyze syscall-filter` showed another fault:
`@system-service` of systemd 252 lacks `cachestat`, and a filter with no error number kills. The units now allow it, and fail any other unlisted call with `ENOSYS`.
Under `strace`, an edge and a gateway made no call outside the filter while some thirty commands ran. The units were not run under systemd itself.

gRPC raced a name's addresses, but the admin commands and the export's targets used other dialers, which try them in turn. All now go through `host/names`, and a test reads the source for any that does not.
With the first address of every name dropping packets, each command that was tried took under a second, but for `retire` and an export to a webhook, which took about two.

## What a second model found

A model tester that had not written these changes tried them on real processes.

| What it saw | Cause | What changed |
| --- | --- | --- |
| Beside a dead edge's frozen quota, a caller of 4 Gbps asked 94 times in 10 s, while smaller requests came and went. | A share had one spell, with the rate that it refused last. Room for 400 Mbps then ended the spell of 4 Gbps. | A share has a spell for each power of two. The same caller asked 11 times. Keeping only the largest rate would have made small callers wait a second for room that lacked only briefly. |
| By reading, and then in a test: after one large request was refused, the link advised a whole second when it next filled, hours later. | Only room for that rate ended a spell. | Any room ends a spell whose callers have stopped asking. |
| Five callers of one 200 Mbps group counted as 1 Gbps. | Their group was in an option. A `Modify` that keeps its group was missed too. | The count goes by the choice that was refused. |
| In a test, a box that tried four channels counted four times. | A request with a group counted only under that group. | An entry remembers its id while no other has asked for it, and goes when that id asks for another group. Among 1,000 refused groups, that search makes a rejection take 0.6 µs to count, or 2.7 µs with `slices.DeleteFunc`. |
| During an upgrade, `status` said that 3 Mbps of stranded reservations had 1 Mbps. | Edges of 0.8.0 give only a count. | It then gives no bandwidth. |
| In a test, a search for the stranded returned all that an edge of 0.8.0 holds, unless the caller was the Go client. | Only the client left them out. | The search does too, once a page is made. Doing so while it reads would have let a large edge use up its 3 s. |

The problems about outages, leaderless stewards and awaited nodes also had no way to show all of their names, and now do.

Eighteen faults were planted in a copy, each undoing a part of the changes above, and the tests that came with the changes caught sixteen. They missed an index of paths that outlives its plan, since the test restarted the edge first,
and a spell that never ends. Both have tests now, and so does a steady flow of new ids, which the test of the old two-minute sum had covered.

These held:

- A tenant could not book a part of a path, or a barred path, by a Reserve, an option, a Modify, a group, either kind of batch, a gateway, the gate or Rx. That was so in any order of links, and after a reroute, an outage, a rename, a restart and a lost disk.
  In a rolling upgrade from 0.8.0, none of 750 requests for whole paths was denied.
- `list --stranded` took 50 ms beside an edge with 400,000 other reservations, and 2.7 s to list them all once they were stranded. It named a paused edge, and a tenant saw only its own.
- `rescue` took under a second where each name's first address dropped packets. `refound` took 29 s, against 4 s, since a dead process behind such a name is silent and refuses nothing. For the same reason `status` cannot tell that it is dead.
- `retire` had once seemed to hang with such names. It does the same with plain ones: it waits, and says so, for an export that ran with `--once` and has not seen the edge's last events.

One fault is older, and was not fixed. In a cluster of three, `retire` was run within half a second of another edge's losing its disk. The leader still counted the lost member as live, and removed the sound one.
That left a pair with a lost member, which needs `refound`, as in any cluster of two. 0.8.0 does the same. With two seconds between them, the retirement succeeded.

Of about 1,950 chaos seeds run at commit 7143d104 or just before it, one failed: 701357, as `stuck`. It fails in the same way without the longer advice, and passes on later commits, whose draws differ.
The trace shows that the link was in fact full. A `Reserve` of 9,296 kbps, on a link of 11,111, was still waiting when `ServeRetries` had every edge listed. It was admitted 34 ms later, and held for 10 s.
The first guess was that its answer had been lost, so that the checker did not know of it. That was wrong, and listing again changed nothing.
Its edge had once gone back to an older plan. The checker then counts a reservation only on the links that every route of its path shares, and there were none. That is right for judging overbooking, which needs a lower bound.
But `ServeRetries` took the same figure as all that was in use. It now lets waiting requests end, and also counts what the edges then list, until each reservation's expiry. The seed passes with both changes, and with neither alone.
