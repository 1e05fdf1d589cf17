# A blank line started the next request's timeout

**Found by** a model tester of [the fix for late bodies](a-call-is-served-after-its-timeout.md), with `blank-line-starts-the-next-timeout.py`. It was a regression of that fix.

**How it showed.** A caller sent a stray CRLF after a body, on a connection that it kept alive. Its next request was prompt, and got `deadline_exceeded`.

**Cause.** Any byte counted as a request's first, although RFC 9112 has a server ignore an empty line there.

**Fix** (`Read` in `http1/conn.go`). Line ends begin no request, so the connection stays on its idle time.

**Test.** `TestABlankLineStartsNoTimeout` fails without it. The script holds.

A pipelined request whose last byte was a late line end then kept the previous request's start, as another model tester found (`pipelined-line-end-inherits-the-last-timeout.py`).
A request that begins on an idle connection now counts from then, and `TestAPipelinedRequestThatEndsInALateLineEndHasItsOwnTimeout` fails without that.

**Cost.** None.
