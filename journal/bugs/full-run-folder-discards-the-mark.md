# A start while /run was full threw away an intact boot mark

A model tester of the edge's disk space gave this as a lead, from reading. We showed it in a unit test.

## Cause

Every start wrote the mark afresh, into a second file. If that did not fit, the start removed the old mark and went on as after a power loss, so a plain crash cost a fence.

## Fix

If the new file does not fit, the start cuts off any torn record and appends to the old one. That takes no space until the file's last page is full.
A write that fails then loses the mark, as it does in any running process, and it is written again once there is room.

Always appending would be simpler. But a process whose lock file has been swept away may still have the old file open, and the renaming keeps its writes out of the new mark.

## Test

`TestAMarkIsBelievedAndKeptWhileItsFolderIsFull`, in `internal/host/bootmark`, fails without the fix.
