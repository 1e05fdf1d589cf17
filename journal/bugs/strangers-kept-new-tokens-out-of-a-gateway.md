# Strangers kept new tokens out of a gateway

**Found by** a model tester.

**How it showed.** Beside health watches with no token, 32 of 32 valid calls got `resource_exhausted`. Separately, two tenants whose calls all failed shared a connection.

**Cause.** A token became known only by a call that succeeded, and that call needed room in the strangers' share.

**Fix.** The gateway first tries a new token with a brief call of its own, on a share and connections that no caller can keep.

**Cost.** One round trip for a token's first call and for each call with a wrong token, and one more connection to that edge.

**Tests.** `TestStrangersWhoHaveFilledTheirShareKeepNoTokenOut`, `TestTokensWhoseCallsAllFailShareNoConnection`.
