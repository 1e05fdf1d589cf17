# A dialog that did not exist kept a call booked

**Found by** a model tester. The change that made the example count legs caused it, and no release has it.

**How it showed.** After Kamailio had restarted, a call sent one UPDATE with a tag that the other phone did not know, and got 481. The call's BYE then released nothing.

**Cause.** A restarted proxy learns a call's legs from its requests, and only a BYE took one away.

**Fix.** If a request brings a further leg and then fails, that leg is forgotten. My first fix did this only at 481, and so missed other errors and time-outs.

**Cost.** A real second fork whose first request since the restart fails stays unknown until its next.

**Tests.** `TestADialogThatDoesNotExistKeepsNoCallBookedAfterTheProxyRestarts`.
