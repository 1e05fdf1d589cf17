# A start waited for four fixed peers

**Found by** a model tester.

**How it showed.** An edge whose clock peers were dark, or not yet installed, answered nothing although its home had a leader.

**Cause.** It asked nobody else for the time.

**Fix.** After at least 400 ms it also asks the members of its home and of the arbiter (`clock/standins.go`). A confirmed time counts as a sign that the plan is current, so only nodes with authority over plans stand in. The cost is a ping to each, every 400 ms, while the time is unconfirmed. That load was not measured.

**Test.** `TestAnEdgesHomeConfirmsItsTimeWhileItsPeersAreSilent`.
