# An edge went on alone after its disk's trust was withdrawn

Chaos seed 501000833 failed with `unregistered`. An edge had rebooted on a trusted disk, and had its run number and its verdict. A partition kept its check-in from home, so it went on alone, as it may.
An operator then removed it from the topology, which ends a disk's trust. It adopted that plan, and went on answering.

An untrusted disk must not answer before home has checked its run in. Home then has no position past the last run's, to hold against a disk that goes back. The seed lost nothing, since no disk went back.

We had covered this change of plan only for a run that still awaits its verdict, which starts again. One that has its verdict kept a flag that no plan cleared. It even began to go on alone if the plan came within its first 2 s.

The flag now counts only while the plan gives the edge a lease. The run then waits for its check-in as any untrusted disk's does. Starting it again would have cost a break, which its verdict has shown to be needless.
`TestAJudgedRunWaitsForItsCheckInOnceItsDiskIsNoLongerTrusted` has both orders. No release had the fault.
