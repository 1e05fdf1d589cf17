# Two greetings at once crashed Kamailio

**Found by** a run of the tests.

**How it showed.** Kamailio died at the start of a test, when both gateways had answered its greeting in the same millisecond.

**Cause.** It reads the answer's result after it has freed the message. That memory is shared, so presumably the other answer had just taken it.

**Fix.** A gateway waits a random time of up to 20 ms before it reads a greeting, which makes that rare. The tests rule it out: the second gateway is paused until the first is connected.

**Cost.** Those 20 ms for each connection.

**Tests.** None shows it. It was seen once, so the gain is not measured.
