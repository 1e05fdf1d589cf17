# The Go client's errors hid an unanswered attempt, or the edge's own error

A model tester found both by reading.

**`MayHaveTakenEffect` was false** when an attempt went unanswered and the next met an error such as `unauthenticated` or `failed_precondition`. So a caller could leave a live reservation behind.
Only rejections and `resource_exhausted` were weighed against earlier attempts, and Release weighed none. Now every call that changes something ends in `attempts.failure`. The other errors keep their codes, which
sessions and callers act on, and are marked as leaving the outcome open. `already_exists` is not: the reservation is another's, and a caller who tidied up would release it.

**Behind `HTTPS_PROXY`**, the note about the proxy replaced the error, so `errors.Is` missed `ErrJustStarted` and `ErrEarlyToken`, and commands did not wait for an edge that was starting. The note now wraps it.

`TestALaterErrorDoesNotHideAnUnansweredAttempt` and `TestAProxysNoteDoesNotHideTheEdgesError` failed before. There is no cost.

Two other leads were dismissed:

- **An idle `BatchStream` behind nginx** was expected to be cut after 60 s. A Go client's stream that was idle for 65 s, with the documented settings, was still served.
- **A Release that is decided just before a long pause** is confirmed after most of its minute. An answer can be held up as long on the network, so the minute can only count from the decision, which lies within the call.
  A copy that reached the edge within that minute is stopped even across the pause.
