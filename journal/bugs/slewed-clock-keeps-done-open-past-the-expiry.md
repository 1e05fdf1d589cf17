# A slewed clock kept Done open past the expiry

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** A caller's clock was slewed back at chrony's default rate, 8.3%, while it was cut off. With a ttl of 30 s `Done` closed 2.7 s late, and meanwhile two holders of 600 Mbps shared a link of 1,000.

**Cause.** The Go client, the gate and the Python example went by clocks that Linux slews with the wall clock. Only the edge did not.

**The fix.** The node's stopwatch is now a package, `internal/host/stopwatch`, which the client and the gate use too. It also has the one rule that relates an edge's time to it. The Python example reads the same clocks.
Go's timers are still slewed, so an expiry's is set for seven eighths of what is left, and again when it goes off. Setting all of them again for each millisecond of slew would have cost work for every session ten times a second.

**Cost.** Four system calls for each reading of the time, in place of two. On systems other than Linux and macOS nothing changes.

**Tests.** `TestASlewedClockEndsASessionNeitherEarlyNorLate`, `TestTheLeadFollowsSlewsAndNotStops` and `TestThePythonCallerCountsASuspensionAndASlew`. No test slews a gate.
