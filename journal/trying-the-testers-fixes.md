# Trying the fixes that testers made

A model tester read and tried the fixes of [batches and roles](trying-batches-and-roles.md), and of [events, clocks and bad blocks](trying-events-clocks-and-bad-blocks.md). It had half an hour, part of which went to five bugs that other model testers had found.

## Five open bugs

Each still showed on real processes. No fix was tried, since nobody would have been left to test one.

| Bug | Cause | Its test |
| --- | --- | --- |
| A disk that fills 2 s after a cut stops the pair. After 8 s it does not. | `yieldsForSpace` asks `CanHandOver`, which is true until the leader has missed its home. | A story in the simulator |
| Halves that are stopped a few milliseconds apart freeze their slack. | `offerSlack` leaves it to the successor, which offers nothing before its check-in. | A story, in which a gap of 5 to 25 ms shows it |
| SIGUSR2 exits with 0 on a cut-off edge, and a new folder lacked 200 of 200 admits. | `Node.Unbacked` returns nothing when the log is left open. | A story |
| A revoked edge does not start again. | `ports.open` fails on `Identity.Check`. | A call of `ports.open` |
| After a restore from before a change of keys, `refound` is refused. | A node judges a token by its restored plan, and never sees the newer one that the command has. | Real processes, since the simulator has no tokens. It covers the admin token, and not a rescue or a new CA. |

The first story needs the disk to fill 0.1 s after the cut. With 1 s, the simulated leader has already missed its home.

## What held

Nothing new was found.

- The scripts of all twelve finds behind these fixes hold on real processes.
- **A batch's order.** A batch had a waiting `Ensure` and then a `Get`, `Extend`, `Modify` or `Release`. One of seven late requests with a lower sequence came meanwhile, some of them atomic. All 56 cases kept their order, with either value of `trust_disk`.
- **The bound.** A paired edge answered batches at the bound and past it in 0.14 s or less, and kept its lead. I expected a batch of 1,000 `Ensure`s with eight options on 16 links to pass the bound when it also has to renew. It was never refused as too large.
- **Bad blocks.** Twelve open logs of two or three files, each with a trim, had each block made bad in turn in a unit test. Every read gave all the frames, or said that the log was unread.
- **Events.** Three soaks with new seeds, one among nodes of 0.9.0, lost none of 352,000 events. They had no tenants.

The two fixes of clocks were only read, and tried with their finders' scripts.

## As the second reader

| Change | Verdict |
| --- | --- |
| The reference of batches lost `laterFails` | It is stricter, since that was only an excuse. It fails without `failsEarlier`. |
| `TestARestartedBoxThatIsRefusedLeavesNothingBooked` lost its wait | It is stricter: the release must now come before the error. It passed 15 times for each client on a very busy machine. |
| The helpers of the stories of a frozen lease and a forgotten lead | They were split, and ask for the same. |
| The default tenant's atomic batch has a bound | This refuses batches that 0.9.0 took. The changelog says to split them. |
| A box's retries cease to prolong a bar only after `finish-upgrade` | Until then it is as in 0.9.0, which could not read the second tombstone. |

## Leads

These were only read.

- Once a volume has been entrusted, the next is not abridged. A disk that has room only for abridgements then stays without them, and a flood could push a quiet tenant's events off the backups.
- Each new index of a running log reads its bad blocks again, which may take a real drive seconds for each.
- The bound counts the options that are weighed, and not those that are named. So a batch that is past the stated limit can be admitted while its first options fit, and be invalid later.
