# The Kamailio example hung up on ordinary SIP

**Found by** a model tester.

**How it showed.** One repeated `200 OK` ended an admitted call. So did an INVITE with no offer.

**Cause.** `Rx_AAR` fails in both cases, and the example took any failure for a refusal.

**Fix.** It asks once for each `200`, and drops a reply that would overtake one that waits. For an INVITE with no offer, its own copy gets that phone's last SDP, so the offer in the reply is reserved. The answer in the `ACK` may need no more than that.

**Cost.** A new call with no offer was [at first refused](kamailio-refused-a-call-with-no-offer.md). The proxy keeps two bodies for each call.

**Tests.** `TestARepeatedOKEndsNoCall`, `TestAnOfferInTheReplyIsReservedAndItsAnswerMayTakeNoMore`.
