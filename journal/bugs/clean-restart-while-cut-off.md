# An edge that is restarted cleanly while cut off admits nothing (open)

Found by a model tester on real processes: `kh6-restart-while-cut-off` in the `record` cases. After SIGTERM and a start in the same boot, a cut-off edge refuses every Reserve and Release until the
network heals. After SIGKILL it goes on at once. [An earlier entry](../what-nobody-can-notice.md) argued that there is no fix. We checked that, built the best candidate, and left it out.

## Why nothing removes the cause

The stop writes its disk before anybody knows what comes next. Take three futures of one stop, in all of which the old machine hears no other node:

1. It starts again in the same boot.
2. It is rebooted, the network heals, and it starts. Or its folder is copied, and starts elsewhere.
3. Its disk is cloned or its folder copied, that starts elsewhere, and the old machine also starts again in the same boot.

The old machine has the same disk, boot mark and silence in 1 and 3, so it acts alike in both. The other start has the same disk and hears the same peers in 2 and 3, so it too acts alike.
Today the start in 2 takes over without a fence, as is promised of a closed log. If the one in 1 also admitted, then in 3 both would spend one quota, and one would show as live what the other has released.
So one of them must lose: either 1 waits for the network, or 2 is in doubt. A crash is the second choice, which is why it costs 1 nothing.

A secret in the boot mark does not help. It can show the old machine that it is the original, and it knows that already. What is missing is for the start in 2 to know that the boot has ended, and nothing runs at that moment to say so on the disk.

## The attempt

A close that heard from no other node left its log open, and made no offer. That is ten lines, and the case held with it. But these failed:

- `TestAnEdgeThatIsStoppedWhileCutOffCanBeRebootedWithoutAFence`, on the default, untrusted disk. A reboot is the usual thing to try on a machine that has lost its network.
- `TestAnEdgeThatIsStoppedWhileCutOffCanBeMovedAndItsOriginalStaysIdle`, even on a trusted disk. So doing it only for trusted disks would still break a move.
- `TestACloseThatReachesABackupDuringAFetchIsInherited`.

By reading, the last edge of a cluster that is stopped in turn hears nobody either, and would be fenced at its next boot. A wait ends with the cut. A fence lasts for `max_ttl + lease`, and drops sessions on a link over 45% full.

## Not built: leaving the boot its slack alone

The close could keep its slack for the same boot, and pass only the reservations on. The ledger would then fence that slack at every reboot or move that follows a cut-off stop, for hours.
The restarted edge could admit from it, but could still release, extend or change no older reservation, since a successor holds those as certain. So its sessions would lapse as they do now, and the case would still fail on its Release.

## Built later: a stop that knows it is a restart

`NO_FINAL_CLOSE` in `start.pml` lets the same boot resume a close that no other node has heard of, and overbooks. But a supervisor knows that it is restarting, and systemd can say so with `RestartKillSignal`.
Such a stop would hand over its stewards and leave the log open, which is a crash to the model. It must not stamp the folder as stopped, and must close as usual if the boot mark is not kept.
That is now [SIGUSR2](../going-on-alone.md). A stop by SIGTERM still waits for home.

## Tests

`TestKnownIssueAnEdgeThatIsRestartedCleanlyWhileCutOffAdmitsNothing` shows the bug. The first two tests above, in `rig/cut_off_close_test.go`, hold futures 2 and 3 against the next attempt.
