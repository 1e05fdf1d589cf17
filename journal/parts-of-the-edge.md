# Giving the edge's parts types of their own

## The problem

`Edge` had 102 methods at 14e712e, and 200 at f8b4096. Moves, recovery and groups then got types of their own, as other work reached them, and yet it grew to 212.
Any of those methods could change any field, so nothing but care kept a request's handler away from an account's totals.

## What was split off

| Type | Its job | What it sees of the rest |
| --- | --- | --- |
| `quota` | Accounts, shares, check-ins, the search for a leader and the policy's reviews | An interface of seven methods, the fences and recovery |
| `fencing` | An operator's order to end fences, and the quota that is set aside for it | The quota, the log's records and the sums of the restored reservations |
| `recorder` | Writing the log's records | The image that they describe |
| `waits` | Requests that wait | Two functions, to decide a request and to answer it |

`Edge` now has 142 methods. What remains is mostly the requests' handlers, charging, and the frames of the log.

## What was left

| Option | Why not |
| --- | --- |
| A package for each type | The compiler would then enforce the borders. But the request's path reads a dozen fields of a share, which would all have to be exported or wrapped. |
| A type for frames and compaction | They need the close, the memory budget, the restorer and the boot mark, so its interface would be as long as its code. |

So the borders are not enforced, and admission still reads `quota.shares` directly.

## How it was checked

The simulator is deterministic, so a change that keeps behaviour keeps every message and write. The full traces of 400 chaos seeds were byte for byte the same before and after.
The planted bugs were pointed at the moved lines, and each is still caught by name.
