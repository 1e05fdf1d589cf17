# A Go session outlasted its expiry on a machine that was suspended

**Found by** a model tester of the clients, by reading. No machine was suspended for it: the tests move the edge's clock and the measure of suspension together.

**How it showed.** `Done` stayed open past the stated expiry by as long as the suspension, or until the next renewal was answered. A session that could have been saved was renewed too late.

**Cause.** Sessions go by Go's monotonic clock and timers. On Linux and macOS those stand still in a suspension.

**Fix.** A session's stopwatch adds the time suspended, which is the difference between two of the kernel's clocks. While a client has sessions it looks every 100 ms, and after a leap it sets their timers again and sends what is due.

**What lost.** The wall clock against the monotonic one needs no system call, but a step of the wall clock would then end sessions. Shifting each session's times at the leap misses the calls that are under way.
A `timerfd` on `CLOCK_BOOTTIME` would be exact, but is for Linux alone and takes a descriptor that nothing closes.

**Tests.** `TestDoneClosesByTheExpiryThroughASuspension` and `TestASessionRenewsAtOnceAfterASuspensionThatItCanOutlast`. Both fail if the suspension is not counted.

**Cost and limits.** A client with sessions wakes ten times a second, and each reading of its stopwatch takes two system calls. `Done` can be 100 ms late after waking.
Other systems are as before, and so is a virtual machine whose hypervisor hides a pause from every clock.
