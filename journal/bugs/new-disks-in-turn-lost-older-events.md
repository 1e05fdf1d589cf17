# New disks in turn lost older events

**Found by** a model tester, by reading the code.

**How it showed.** Both backups and then the edge were stopped cleanly and given new disks, 2 s apart. Each stop said that its folder could go, and 6,933 of 12,000 events went with them.

**Cause.** A backup with no volumes waits to be asked, which its edge did every 30 s.

**Fix** (`Retry` in `shelf/exchange.go`). The edge asks as soon as it hears that the backup has started.

A stop still speaks only for the log, so disks that are changed faster than the volumes are copied still lose them. That is a known issue. A backup with a small disk rightly never has them all, so a stop cannot simply wait for that.

**Test.** `TestEveryRecordOutlastsNewDisksInTurn` fails without it.
