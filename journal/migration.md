# One migration

**Problem.** Six releases left four formats of the edge's log, three of the ledger, three of a replica's frames and two of a copy. Each reader sat in the core, and some went on
shaping its rules. A start also converted at once: an edge that was upgraded before its peers could neither reach them nor go back, and lost all 300 of its sessions.

Package `host/migrate` now has all of that, and runs before the node opens its logs.

## Replicas that stop at different entries

A replica does not know whether its last entries are committed, and another may have them in a snapshot already. Some rules have changed since they were written.

| Option | Outcome |
| --- | --- |
| Put the whole log into the snapshot | It commits what a new leader may not have. |
| Drop what is not known to be committed | It loses grants that edges have spent. |
| Translate each operation | Ending a fence now moves all of it, so a replica that replays the order differs from one that converts the result. |
| Turn each open entry into "become this ledger" | It is right, but each one holds a whole ledger, and at the Arbiter a whole plan. |
| **Translate where the rules agree, and restate elsewhere** (chosen) | Of 36f29d99's entries, only one that ends a fence is restated. |

The committed entries go into the snapshot. I first meant to keep a frozen copy of the old rules for that, some 900 lines. But the ledger's rules at a feature version may never change
anyway, so today's ledger replays them, and the migration makes up only for the differences. Random histories that f8b4096's and 36f29d99's own ledgers recorded hold it to that:
after every entry, replaying must give the same bytes as converting the release's snapshot.

Each frozen struct has both the old CBOR tags and today's field numbers, so converting is decoding one and encoding the other. That saves a second list of every field, in which one could be forgotten.

## The edge's log

It is replayed and restated whole, and ends at the same position, so what stewards and backups remember still fits. A log counts as closed if its release would have believed it on any disk.
That includes a process which was killed in this boot, since no other can take its run up. So the quota in the boot mark needs no conversion.

The mark's evidence is carried over, though. Without it every replica starts as after a reboot, and one dead member would keep a steward on untrusted disks from having a leader.

A copy of format 1 does not say whether it is whole. My first rule wanted its positions to rise by one, and so restored released reservations from four releases' folders. It now asks, as those releases did, whether each base begins where the copy ended.

Not carried over: when each reservation began, which no release stored; cursors of event streams that were already broken; and the last minute's tombstones from before a doubt.

## Crashes

The new logs are written beside the old ones and synced, and one rename commits them. The boot mark gets the new ends before that, and keeps the old ones, so either side of a crash is proven.
A folder is known by its segments' format, and not by a file that a copy could leave behind. The migration has a reader of its own, since opening a log for use writes to it.

`plan.cbor` is only read. So the earlier command can use the cluster's folder until this one first saves a plan there.

## Waiting

A node converts once most members of its home answer a handshake in the new protocol. Waiting nodes answer too, or none would be first.
An edge knows only the plan's members, and the founders may have been replaced long ago. So it also goes on if a peer already runs the new release, and no member that it knows runs an old one.
A folder with no logs has nothing to lose, and does not wait.

## Cost

A log of a million reservations took 5 s from the start of the conversion until the node listened, with a peak of 680 MB. With `GOMEMLIMIT=300MiB`, and frames that no longer kept their files in memory,
it took 5 to 7 s and 430 MB. The edge then ran in 190 MB. Each is one run of three nodes on a busy machine. A backup needs as much for a copy of that log, and converts its logs one at a time.
