# The Python example releases another's reservation, and outlives its own

Found by model testers: `renew-releases-anothers` and `renew-outlives-expiry` in the `clients` cases.

`examples/renew.py` released its id whatever had happened, as the manual advised, so after `already_exists` it ended somebody else's hour. It also counted a whole ttl from a Reserve that was only a repeat, and ran 15 s past the expiry.

It now releases only what it was admitted, and names the [revision](../revisions.md) in every later call. A first Reserve that goes unanswered is left to expire, since the id may be another's. It counts from `expiresIn`, and after an Extend
no further than the stated expiry has moved. That simple rule is enough here, since no call may take more than a sixth of the ttl. Each call runs on a thread, because a socket's time-out bounds one read and not the call.

`TestThePythonCallerReleasesNothingOfAnothers` and `TestThePythonCallerStopsByTheStatedExpiry` in `verify/e2e` show them.
