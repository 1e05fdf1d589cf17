# A converted copy ended at its first frame

The migration writes a backup's copy again in frames of 256 KiB, all with the copy's last mark. A backup that lent its copy stopped at the first frame with that mark.
So an edge that lost its disk before it had shipped anything after the upgrade got only the first 256 KiB of its log.

The upgrade test passed at first, because its reservations fitted into that frame and only old events were cut off. It failed, with an empty edge, once a start refused a copy that lacks its end.

A loan now ends at the first frame that has the mark and is also whole. `TestReleasedBackupsRestoreAWipedEdge` shows it.
