# The Python example followed a redirect with its token

**Found by** a model tester, with a TLS front that answered 302 with an `http://` address.

**How it showed.** The listener at that address received the token in the clear.

**Cause.** `urllib` follows redirects, and copies the headers to any host. [The earlier fix](example-sends-its-token-in-the-clear.md) checked only the first address.

**Fix.** `examples/renew.py` follows no redirect. An edge sends none, so the call counts as failed.

**Test.** `TestThePythonCallerFollowsNoRedirect` fails without the fix.
