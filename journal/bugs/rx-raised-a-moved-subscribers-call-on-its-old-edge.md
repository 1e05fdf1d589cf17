# Rx raised a moved subscriber's call on its old edge

**Found by** a model tester.

**How it showed.** After an `apply` moved its prefix, a subscriber was granted 16,000 kbps on links of 10,000.

**Cause.** An update went to the session's edge, whatever the topology said by then.

**Fix.** Such a call is neither raised nor renewed. Moving it was not built: two edges cannot change in one step, and every other gateway would have to follow it.

**Cost.** It ends with the lifetime that it had.

**Tests.** `TestTheCallOfAMovedSubscriberTakesNoMoreOfItsOldEdge`.
