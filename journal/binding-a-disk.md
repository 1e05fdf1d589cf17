# Binding a disk to its machine

## The problem

The stamp recorded its own inode and birth time, and the disk's serial. It missed `cp -a snapshot/. data/` within one run, which keeps both, and a virtual disk without a serial that was cloned to another machine. On a trusted disk either can overbook a link.

## Where the ctime is kept

Only a ctime shows a copy that was written in place, and a file cannot record its own.

| Option | Why, or why not |
| --- | --- |
| The edge's log records the stamp's ctime, as first designed | Two files must change together. A power loss between them fences, and a rebooted edge may wait long for its home before it can log anything. A steward machine has no edge's log. |
| The stamp records the ctime of an empty file, `anchor` (chosen) | The stamp is replaced in one rename, so there is no state in between. The protocol sees only a verdict. |

The first design also tied the log to the stamp, and so noticed an older log beside a current stamp. To keep that, the stamp records the log's run once that is synced. The log is always ahead, so no crash raises a false alarm.

## A verdict outlives its evidence

A start stamps the folder at once, before any replica votes. But a copy must stay a copy until the node has synced what it makes of that. So the verdict goes to `origin.json` first, and the node's word removes that file.
Leaving the old stamp until then was simpler, but a new folder would be bound to nothing while it waited for its home, and removing a file is quicker than the check-in that follows, where writing a stamp is not.

## What must not count as a change

A false alarm fences quota for hours, so each identifier is read narrowly.

| Identifier | Trap | Rule |
| --- | --- | --- |
| Disk's serial | After an error on `wwid`, the old code fell back to `serial`, which differs. | An error reads as nothing. |
| Machine id | A read-only root makes a new one at each boot. | One in memory or in an overlay is not read. |
| MACs | Bonds share one, and virtual functions draw theirs. An access node may have thousands of VLANs. | Only permanent addresses of physical cards count. All interfaces are listed only when a known card changes. |
| Firmware UUID | Kernels differ in its case. Only root may read it. | It is read in lower case, and the unit lets the node's group read it. |

An identifier that cannot be read keeps its earlier value in the stamp. A systemd credential was the first way to hand over the UUID, but a credential that fails to load stops the unit, and its fallback has been broken before.

A running node looks twice a second, and stamps again after any change, so a live migration or a `chown` costs nothing. It refuses if the logs' folder itself was replaced: it would be vouching for a copy while it wrote to deleted files.

## What is left

A snapshot of the blocks that is put back on the same machine changes nothing here, nor does a copy of the segments alone from the same run. Only the boot mark or another node shows those. A volume under LVM shows no serial.
