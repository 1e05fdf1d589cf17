# An event lasts while any disk has it

## The problem

Model testers lost confirmed events in five ways on 0.9.0, each while a running node had them or had room. The shelf knew an edge's own disk and its backups, and each use of it had its own idea of who else counted.

| Use | Who counted | Who counts now |
| --- | --- | --- |
| A reader | The leader's disk | Any peer that has listed the volume |
| A volume that has no room | The backups | The backups and the standby |
| `retire` | The backups, by the word of any stage but two | Every copy, by the word of a run that answers callers |
| A volume's proof | Only a run that home had answered | Any run on the disk that had the key |

## Readers of a full disk

- **Hand the lead over before erasing anything.** That helps only a pair, and not an edge whose backups have the volumes. It also does nothing for two disks that are simply small.
- **Make the reader wait until there is room.** That may be for good, and meanwhile the later events leave memory.
- **Lend the volume to the reader, in memory (chosen).** The shelf already knew which volumes each peer has beyond its own, for `retire` and for a stop. A reader now searches those too, and the usual transfer brings one into the cache of six. No message is new, so 0.9.0 lends as well.

A peer's list is only its word. So a borrowed volume is never passed over by its label, and is checked like a fetched one before any of it is shown.
The standby is asked first. Another peer is asked after each second of silence, and the reader is told of a gap when all have been silent for [12 s](bugs/a-reader-waited-too-briefly-for-a-lender.md).

## Volumes that have no room

They were offered to the backups alone, one each 250 ms, and neither the log nor the callers waited for that. So a compaction cut events from both halves' logs that only the leader's memory had.

My first draft treated such a volume like one that waits for the disk, with a second's patience. Three tests of full disks then failed: a compaction that waits for peers that will never answer makes an edge refuse renewals, as 347 of 3,414 in one of them.
Waiting only 250 ms for a peer to ask failed the same three. Now only a standby is waited for, since a pair promises every event, and a leader that cannot renew hands over.
It has 250 ms to ask, and a second in all. Any peer is asked 20 ms after the last piece whether the volume is saved.

## The key of a run that goes on alone

The secret that proves a volume is kept out of the log, because backups have copies of that. Home keeps it, and the boot mark does until a reboot. A run that went on alone had neither.

- **Tag the volumes afterwards.** That works at any feature version, but not for a volume that the edge had no room for, and it needs backups that fetch a volume a second time. The frames of such a run need the secret as well.
- **Keep the secret on the edge's own disk (chosen).** It lies in a slot of the shelf that no row lists. A new kind of log would have needed a place in the journal and the boot mark, and one bad block in it would have kept the node down. A slot that cannot be read only costs the secret.

It is saved once home has committed it, and only for an edge that may go on alone. It is used only for a log whose key has the same `From` and `Since`.

## Chaos on disks that fill

I ran 800 seeds in which every edge has little memory and disks lose their spare space at random. One failed: in seed 940000633 a cluster of one restarted on a full disk, which is a stated limit. That change to chaos was not kept, since its checker cannot tell which disks had room.

## Two leads

- **A takeover on a full disk dropped 189 renewals' events.** A restart does the same, and it is the last point below.
- **A follower got `UNKNOWN_CURSOR` after a blackout and one lost disk.** In the simulator that takes a reader of an event which a run made before home had checked it in, and which then went with the disk. Such a run names its events anew, and no copy had the name. The reader began again at the oldest event, and was told of the lost tail, so nothing was lost or wrong. The manual had said that this takes two disks.

## Renewals in volumes

A restart on a full disk loses the events of the latest renewals. A tester tried the plain fix in the simulator: a volume keeps its renewals if it is made because the log has no room for them.

| Story | Before | With that |
| --- | --- | --- |
| The disk fills, and 12,000 renewals and a crash follow. Renewals kept, of 12,500 | 1,000 | 12,500 |
| The same, after 40,000 renewals on a disk with room. Renewals kept, of 52,500 | 0 | 8,500 |
| The disk fills, and 400,000 renewals follow, with a `copy_size` of 2 MiB. Other events kept, of 4,001 | 4,001 | 0 |

It was undone. It cannot recall the renewals that earlier volumes have passed over, and it trades admits and ends, which are billed, for renewals that later ones replace.
A fix needs a new kind of volume that holds only renewals, gives way before any other, and is merged with the rest when read. That changes the format, and was not built.

A later reading looked for something smaller, and built nothing. Renewals could pass for a flooding tenant's events, whose volumes give way first. But a full disk keeps no volume at all, peers are offered only one of the two, and readers would be told of a flood. A backup could keep the frames that a trim frees, but a start would then have to fetch and replay a second log. The edge that stops renewing on a nearly full disk has another cause: [a log is freed only as a whole](bugs/full-disk-wedges-log.md).

## What is left

- Volumes that a run made alone below feature version 9 still have no proof.
- A log that has no room gives up its renewals, which no volume holds. Keeping those in volumes [displaced admits](#renewals-in-volumes). Handing the lead over sooner needs a standby to say how much room it has, or two small disks would pass the lead to and fro.
