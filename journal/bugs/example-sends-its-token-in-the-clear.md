# The Python example sent its token in the clear

**Found by** a model tester, by reading. A listener at 192.0.2.1, in a network namespace of its own, then received the token.

**How it showed.** `examples/renew.py http://HOST:PORT --credential client.json` sent the token without TLS to any host. The Go client refuses that off loopback.

**Cause.** The example added the header whatever the scheme.

**Fix.** It refuses before any call, by the Go client's rule.

**Test.** `TestThePythonCallerSendsNoTokenInTheClearOffLoopback` fails without the fix.
