# One reboot stops a steward whose minority is dark

**Found by** a model tester of the core, with `one-reboot-stops-a-steward.py`. It is [fixed on trusted disks](../a-replica-judges-its-own-disk.md).

**How it showed.** Two of five steward machines were dark, or one of three. One of the rest was stopped cleanly and rebooted, and no steward had a leader until a dark one returned or `attest` was run. Sessions lapsed after `lease`.
The documents said that this takes three reboots.

**Cause.** A rebooted member votes only after it has heard from enough others to share one with every majority (`tally` in `replica/probe.go`). Two of five are too few.

**Why it has no fix without trust.** Two histories look the same to the three that are left. In the first, the member only rebooted.
In the second it started again while cut off from the other two, committed grants with the two that are now dark, and was then put back to its clean stop. Going on would grant that capacity twice.
Trusting the disk in place of `attest` was [built and taken out](../trusted-replicas.md).

**Test.** `TestOneRebootedMemberOfFiveGoesOnWhileTwoAreDark` was the known issue's test.
