# A dialog that did not exist kept a call booked

**Found by** a model tester. The change that made the example count legs caused it, and no release has it.

**How it showed.** After Kamailio had restarted, a call sent one UPDATE with a tag that the other phone did not know, and got 481. The call's BYE then released nothing.

**Cause.** A restarted proxy learns a call's legs from its requests, and only a BYE took one away.

**Fix.** A 481 to such a call's INVITE or UPDATE takes that leg away. Other failures do not, since two requests that cross get 491 on a leg that lives.

**Cost.** None. A stray request that gets another error, or no answer, still leaves its leg, and the call then stays booked for its lifetime.

**Tests.** `TestADialogThatDoesNotExistKeepsNoCallBookedAfterTheProxyRestarts`.
