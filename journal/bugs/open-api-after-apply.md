# An apply put the API on every interface, with no TLS and no token

**Found by** a model tester: `open-api-after-apply` in the `guards` cases.

**How it showed.** An edge served plain text on `127.0.0.1`. An `apply` moved it to `[::1]:7301`, on a machine with no IPv6 loopback. It then listened on `*:7301`,
and another machine listed, released and made reservations with no token.

**Cause.** A node that lacks its address listens on every interface, so that a moved machine can hear of the plan that says so. The test that an API without TLS stays on
loopback looked at the text of the address. The socket itself was judged only at the start.

**Fix.** There are two rules, either of which stops this case. A loopback address is never widened, since it asks for this machine alone. And a listener without TLS closes any socket that
was bound elsewhere, which also covers a `localhost` that resolves off loopback. A node whose loopback address is missing at its start now says so and waits for another
address, where it used to serve TLS on every interface.

Checking each accepted connection in the server was considered. It would have left a port open that refuses everybody.

**Tests.** `TestAListenerWithoutTLSStaysOnLoopback` and `TestALoopbackAddressThatIsMissingIsNotWidened`, in `internal/host/daemon`.
