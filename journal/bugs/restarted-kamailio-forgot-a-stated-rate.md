# A restarted Kamailio forgot a stated rate

**Found by** a model tester.

**How it showed.** A video call of 2,000 kbps was booked at 128 after a restart and an offer that left the rate out.

**Cause.** Earlier rates were only in memory, so the default took their place.

**Fix.** While a recalled call has a stream whose rate no phone has stated since, or an early answer, the example says `at-least`. The gateway then lowers nothing.

**Cost.** Such a call keeps its old total if it drops a stream. The edge has only totals, so one offer that both leaves a rate out and raises another is booked at the higher of the old total and what it states.

**Tests.** `TestARateThatIsLeftOutStaysAfterTheProxyRestarts`, `TestARestartedProxyGetsOnlyWhatItsCallHad`.
