# Copies that stay behind

Four known issues about backups and space had no attempt behind them.

## Backups that return before home

An edge logged a silent backup's stop after 10 s, and could then feed it only with home's consent. In the usual fault, a cut, home never heard of the stop. So it gained nothing, and kept both backups empty until home was back.
The edge now first has home acknowledge its list again, which takes one round trip and no new message. `TestBackupsThatWereAwayWithHomeAreFedBeforeItReturns`.

Never stopping the last backup was the other way. Every power loss on an untrusted disk would then wait for a node that has long been dark.

What is left is that home hears the stop, and then leaves. It has promised each later start that those backups have nothing past the stop. An edge that cannot reach it can either keep that true, or let a start overlook a copy that has more.

## A tail that was given up

After `attest`, a second lost disk chose the given-up copy, since that ranked highest. Home's list now says which run gave a backup up, and where the log that it took ended.
That copy is taken only if no other reaches so far. `TestATailThatWasGivenUpStaysLostThroughASecondLostDisk`.

If it is the last, the tail returns with it. It cannot be cut back: a compaction in the tail restates old and new reservations alike, and drops the frames before. The only other choice loses every reservation.

## Backups with no room

An admit that no other disk can store goes with the edge's. The only way to prevent that is to refuse it. But promise 3 has a cut-off edge admit with no backup at all, and a backup that fills during a cut looks like any other.
Further backups only raise the number of disks that must be full.

## No room to compact

A compaction begins only if the disk has room for the longest that its records could be, which is 20 bytes more for each than the book counts. I removed that margin, and gave an edge with 40,000 reservations ever less space.
It went on renewing down to 48 free bytes for each, where it had needed 68, and no other test of space failed.

I undid it. The issue only moves to a smaller disk, and nothing then bounds a compaction: I saw none overflow, but one that did would leave no room for the ends that now free the edge.
No design renews on every disk, since a renewal must be synced before the record that it replaces may go. An edge never gets there by itself, as it refuses new ids long before.
