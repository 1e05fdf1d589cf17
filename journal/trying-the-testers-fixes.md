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
