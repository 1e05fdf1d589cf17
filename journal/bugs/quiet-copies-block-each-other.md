# Quiet copies kept the last room from each other

**Found by** a model tester of [the part that is kept for each log](copy-takes-a-quiet-logs-part.md), which brought it in, with `quiet-copies-block-each-other.py`.

**How it showed.** Both copies of a quiet edge stopped at 0.5 MB of the 2 MB kept for each, with 4.9 MB free. After a lost disk, none of its last 100 admits came back.

**Cause.** The backup's own edge worked the kept part out from three quarters of the disk, and so took a quarter of each. The parts then did not all fit, and each copy put the others' before its own.

**Fix.** Every log works that part out from the whole disk, and its own comes first (`wal/neighbours.go`).

**Cost.** An edge whose disk is crowded with copies refuses new ids sooner: at 5,073 in the script, where it took all 8,000.

**Tests.** `TestAnEdgeLeavesQuietCopiesWhatIsKeptForThem` and `TestQuietCopiesDoNotKeepTheLastRoomFromEachOther` each fail with their half taken out. The script restores 100 of 100.
`TestNoCopyStopsShortOfItsKeptPartWhileRoomIsFree` checks the rule through 30 seeded stories of growth, erasure and new copies, and fails without the fix.
