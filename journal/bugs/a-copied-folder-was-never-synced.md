# A copied folder was never synced

**Found by** a model tester.

**How it showed.** Three edges were moved as the manual says, and lost power 10 s later. All 15,003 reservations went. After an install, a power loss left node.json and the certificates empty.

**Cause.** A start synced only the segments whose contents did not say that they had been synced. That had happened on another disk. Nothing synced the node's other files.

**Fix.** A start syncs every file and folder of the node's, and the folders that lead there (`host/fsync`). So does a command with the cluster's own files, an export with its state, and a gateway with its certificate and credential. A certificate that is renewed in place is synced once it is noticed. State files now have their folder synced after the rename.

`syncfs` would be one call, but it waits for whatever else is being written to that file system, and macOS lacks it.

**Cost.** One sync for each file at each start, 32 at a time. With 12,288 volumes, on a drive that flushes in 1 ms and a busy machine, one start took 4.6 s, against 1.2 s for 0.7.0.

**Test.** `TestAStartSyncsAFolderThatWasCopied`, which needs Linux 6.5. The cluster's, a gateway's and an export's files have no test of their own.
