# The size of the core

## The problem

The rebuild of recovery was to leave `internal/core` about 4,000 lines under the 33,729 of 36f29d99. **That is missed by about 8,800 lines.** All counts are of Go files without tests, comments included.

## Where the lines went

The rebuild ended at 2b885c7b with 34,522.

| Part | Change |
| --- | --- |
| `edge`, `recovery` and `lineage`, with `trail`, which now stands beside them | -2,469 |
| `replica`, `node`, `steward`, `ledger`, `backup` and `wire`, which gained the register, the backups' list and bound replicas among other things | +1,398 |
| `shelf`, for older events | +633 |
| `codec` | +524 |
| `policy` | +384 |
| The rest | +323 |

So recovery lost about 2,500 lines at the edge, and up to 1,400 came back elsewhere. The front door then brought the core to about 38,500. These are sums of its commits, by subject.

| Feature | Change |
| --- | --- |
| Tenants and atomic batches | +1,440 |
| Events that are all kept, and their gaps | +990 |
| Tags against a stolen key | +850 |
| Giving way | +360 |
| Fixes to recovery, above all lasting tombstones | +280 |
| The rest | +90 |

## What was searched for

| Search | What it found |
| --- | --- |
| `deadcode` from the program | Only the lists of types that the check of formats reads. |
| Every function, field and constant that the program never names or reads, by type | Four dead methods that `deadcode` had passed: `Node.Leader`, `Host.Former`, `Group.State` and `Table.OnSpans`. They went, with 45 lines. Most unread fields are in frozen formats or keys of maps. |
| Coverage of 600 chaos seeds, with the tests of the core, the stories, upgrades, migration and the two servers | 98.0% of statements run. Nearly all the rest refuses bad input, handles an error, or is called by the host or a command. |
| Runs of five alike lines | Of the 80 longest, those outside tests are imports, the fields of structs and a few neighbouring switches. |
| Code for programs before feature version 5 | A few lines that read what those stored, which must go on opening. The rest is in `host/migrate`. |
| What only the lab or the commands use | A few hundred lines, mostly methods of the plan and of views. Moving them would shrink nothing. |

No file has over 440 lines, so none was split.

So the core has no slack of that size. Only dropping behaviour would shrink it, and [each of the replicas' mechanisms](what-the-replicas-need.md) that was taken out, but for one of nine lines, broke a test.
