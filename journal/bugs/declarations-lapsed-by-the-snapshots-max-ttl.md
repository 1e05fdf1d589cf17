# Declarations lapsed by the snapshot's `max_ttl`

**Found by** a model, in the simulator.

**How it showed.** A running fleet had gone back to before a raise of `max_ttl`, and was declared node by node. Each declaration had lapsed by the next, so the steward kept its old books and granted 600 Mbps twice.

**Cause.** A declaration counted for `max_ttl + lease` by the plan, which had gone back with the disks.

**Fix.** It counts for the most that any plan allows, which is 732 days of the steward's running, or until a refounding.

**Cost.** Unrelated put-backs of most of one set of members now stop their steward, even months apart, and it needs `refound`. That was [narrowed later](separate-put-backs-stopped-a-sound-steward.md). Meanwhile a leader asks each former member of that set once a second. A fleet that runs before it is declared still grants from old books until most members are.

**Test.** `TestDeclarationsOutlastTheSnapshotsMaxTTL`.
