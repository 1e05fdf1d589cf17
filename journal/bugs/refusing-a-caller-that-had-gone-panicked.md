# Refusing a caller that had gone panicked

**Found by** a model.

**How it showed.** A handler panicked at the end of a stream, at an edge or a gateway. The server caught it.

**Cause.** Connect's error writer panics if its write fails.

**Fix.** It is not told of the failure.

**Cost.** None.

**Tests.** `TestAStreamWhoseCallerHasGoneIsRefusedWithoutAPanic`, `TestEndingTheStreamOfACallerThatHasGoneDoesNotPanic`.
