# A repeat that no stream had stored counted as taken

**Found by** a model tester.

**How it showed.** A replicated work queue on nats-server 2.10 was full for 10 s. It never got the events that it had refused, and `--once` exited with 0.

**Cause.** That server notes an id before it refuses the event, and answers the next try as a duplicate with sequence 0.

**Fix.** Sequence 0 is a refusal.

**Cost.** The edge's export waits until the stream's duplicate window has passed.

**Tests.** `TestARepeatThatNoStreamHasStoredIsNotTaken`.
