# An old machine stayed while its successor led home

A model tester's record of a cluster under faults showed an old machine that had not exited after 5 s. With a script it ran for as long as we watched, and other edges refused up to 10 of 89 calls on an empty link, since it drew their steward's messages.

**Cause.** It asked for a twin only after home's leader had answered. With no steward machines that leader can be its successor, and a node cannot reach its own name.

**Fix.** A start that has no number half a second after its process began shows itself to its backups, once a second. It waits for nothing.

**Test.** `TestAnOldMachineStaysOutWhileItsSuccessorLeadsHome`.
