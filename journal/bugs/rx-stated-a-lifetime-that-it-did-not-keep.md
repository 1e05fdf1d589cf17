# Rx stated a lifetime that it did not keep

**Found by** a model tester.

**How it showed.** An answer that took over 3 s stated more time than was left. An update that shortened the lifetime to 5 s left its bandwidth held for 2 h.

**Cause.** The answer stated the ttl that was asked for. Time passes, and an edge never shortens a reservation.

**Fix.** A slow answer takes its delay off the lifetime. A shortened ttl is written into the group, and each gateway counts it from when it saw that. It then aborts and releases the call, if the edge shows no later change.

**Cost.** A shortened lifetime is kept only while some gateway reaches the edge, and only if the media leave a few bytes of the group free.

**Tests.** `TestASlowAnswerStatesNoMoreTimeThanIsLeft`, `TestAnyGatewayKeepsAShortenedLifetime`.
