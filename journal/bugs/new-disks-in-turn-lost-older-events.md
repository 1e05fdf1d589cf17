# New disks in turn lost older events

**Found by** a model tester, by reading the code.

**How it showed.** Both backups and then the edge were stopped cleanly and given new disks, 2 s apart. Each stop said that its folder could go, and 6,933 of 12,000 events went with them.

**Cause.** A backup with no volumes waits to be asked, which its edge did every 30 s.

**Fix** (`Retry` in `shelf/exchange.go`). The edge asks as soon as it hears that the backup has started.

A stop then still spoke only for the log. It now [speaks for the volumes too](../no-silent-gaps.md#a-stop).

**Test.** `TestEveryRecordOutlastsNewDisksInTurn` fails without it.
