# A fork could keep a port that a test had closed

A model tester found it by reading the tests for ways to fail by chance. It was not reproduced.

**Cause.** `TestFaultCommand` listens on an edge's port, closes it, and expects the edge to start. A child that a parallel test has just forked holds every socket until it starts its program, so a child that was held up could keep the port.

**Fix.** The test closes the port while no fork is under way, with `noForks`, as other tests do for locks and pipes. Its assertions are the same. The product is unchanged.
