# A client put its token into an error

**Found by** model testers: `python-client-puts-its-token-in-an-error`.

**How it showed.** A token that was read from a file ended in a line break, and `http.client` quoted the whole header. TypeScript printed a credential file that was not JSON.

**Cause.** Only the Go client checked a token.

**Fix.** All three strip a token, and refuse a malformed one without showing it.

**Cost.** None.

**Test.** `TestNoErrorShowsAToken`.
