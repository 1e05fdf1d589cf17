# A stop answered `canceled` to a call that took effect

**Found by** a model tester of the core, with `stop-answers-canceled.py`.

**How it showed.** A JSON Reserve waited for a failing disk, and the edge was stopped. The answer was `canceled`, which the API does not list among the errors after which a call may have taken effect. The reservation was live after the restart.

**Cause.** The server's shutdown cancels the calls that outlast its patience, and the handler passed its context's error on.

**Fix** (`cutShort` in `serve/server/single.go`). A cancelled wait gives `unavailable`. A caller that has cancelled by itself no longer listens. Batches and streams use the same function.

**Test.** `TestACallThatAStopCutsShortIsUnavailable` fails without it.

**Cost.** None.
