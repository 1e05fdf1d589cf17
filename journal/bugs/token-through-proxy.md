# A token for `Localhost` went to a proxy in the clear

**Found by** model testers: `token-through-proxy` in the `guards` cases, and `token-leaves-loopback` in the `clients` cases.

**How it showed.** With `HTTP_PROXY` or `HTTPS_PROXY` set, a command or the Go client sent its token in plain text to the proxy, if the address was written `http://Localhost:PORT`.

**Cause.** Our test for loopback ignores letter case. Go's `httpproxy`, which both `net/http` and gRPC use, exempts only `localhost` in lower case, and loopback IP addresses.

**Fix.** `client.ParseAddress`, through which every address passes, writes the host in lower case. The two tests then agree on every host.

**Test.** `TestAddresses`, in `client`.
