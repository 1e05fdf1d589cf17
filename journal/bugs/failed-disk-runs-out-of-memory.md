# A backup with a failed disk ran out of memory

Found by model testers: `failed-disk-runs-out-of-memory` in the `backups` cases.

A node with 224 MiB kept copies for five edges. Its disk failed, they went on renewing, and it died before an operator could stop it cleanly.

Up to 64 MiB could wait for the disk for each copy. Now 24 MiB may wait for all together, in equal shares. The cost is that a backup with a slow disk refuses frames sooner.

`TestAFailedDiskHoldsLittleForAllItsCopiesTogether`, in internal/core/backup, offers 62.5 MiB from five edges. With the old limit the keeper takes it all.
