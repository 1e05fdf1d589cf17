# An old declaration reopened a later doubt

A model tester of starts and stops saw it in the code, and the simulator confirmed it.

**How it showed.** An edge was declared, and no refounding followed. Much later it lost power, that doubt ran out, `max_ttl` was raised, and the Arbiter was refounded. The edge was in doubt again, and an unknown id gave `data_loss`.

**Cause.** The first refounding after a declaration [measures the doubt again](put-back-doubt-ends-by-old-max-ttl.md). It counted from the start of the latest doubt, whichever that was.

**Fix.** The log keeps the start of the declared doubt (`Record.DeclaredAt`), and the refounding counts from that.

**Test.** `TestAnOldDeclarationDoesNotReopenALaterDoubt` in `edge` failed before.

**Cost.** The log has one more optional field.
