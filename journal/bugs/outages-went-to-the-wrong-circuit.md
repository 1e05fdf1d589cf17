# Outages and alarms went to the wrong circuit

**Found by** two model testers, on real processes.

**How it showed.** One `apply` removed a circuit that had an outage and added another, which then stayed out of service. And after a circuit's name went to another, its alarm took the healthy one out, and never ended the outage of the mended one.

**Cause.** A link's number and a circuit's name can both be used again, and each was taken for the circuit itself.

**Fix.** An outage follows only links that are the same ones. One whose circuit is removed is renamed if another circuit takes that name in the same change. An alarm means the circuit that has its outage, if that once had the name which the alarm gives. The links already remember their former names, so nothing new is stored.

An alarm that has cleared and comes back within its hold may mean either circuit. It takes both out, and its end is for both.

**The option not taken.** To look an alarm up by its own name alone is simpler. But a script may give one name for two circuits, and the second would then stay in service.

**Cost.** None for requests.

**Test.** `TestNoCircuitInheritsARemovedOnesOutage` and `TestAnAlarmKeepsItsCircuitWhenAnotherTakesTheName`.
