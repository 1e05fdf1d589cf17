# A hung disk held up SIGTERM

**Found by** a model, while it reran the case of [a stop on a frozen disk](a-stop-ran-out-of-time.md).

**How it showed.** In 2 of 43 stops on a frozen disk, the node gave no verdict in time. One said nothing in 20 s. The other logged `stopping` about 5 s after the signal, and its main thread was waiting in `pwrite`.

**Cause.** Linux gives a signal to the main thread even if that cannot be woken. Go runs any goroutine there, a log's writer included. This is inferred from that one look at the threads.

**Fix.** The main thread only waits for the exit status. All of 60 such stops then ended in time.

**Cost.** One idle thread.

**Test.** `TestNoWorkLandsOnTheThreadThatGetsSignals`.
