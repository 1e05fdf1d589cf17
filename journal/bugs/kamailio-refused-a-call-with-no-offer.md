# The Kamailio example refused a new call with no offer

**Found by** a model tester.

**How it showed.** Such a call got 488, even to `urn:service:sos`.

**Cause.** `ims_qos` takes the subscriber and the uplink's rate from the request's SDP.

**Fix.** The proxy's own copy gets an SDP with the address that the INVITE came from. Its streams are marked, and the gateway books them upward at the rate that the callee offers.

**Still open.** `ims_qos` asks only on a reply, so an answer in the `ACK` that needs more than the offer is hung up. A request that the proxy sends to itself might ask for it, but would race the call's `BYE`. That was not tried.

**Tests.** `TestANewCallWithNoOfferIsReservedAsTheCalleeOffers`, `TestACallThatBeganWithNoOfferGoesOn`, `TestKnownIssueKamailioHangsUpOnALateAnswerAboveItsOffer`.

**Since then.** [A shadow call](../a-shadow-call-for-kamailio.md) has closed what was open, and replaced the known issue's test.
