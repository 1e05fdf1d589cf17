# The Kamailio example and streams of plain UDP

**Found by** a model tester.

**How it showed.** A call with such a stream was hung up if its SDP was over 8 KB. No release had that. And a fax that rose to 3 Mbps kept its 100 kbps, if the callee had sent the re-INVITE with no offer.

**Cause.** The proxy [calls such streams RTP](kamailio-lost-a-calls-total.md) in its own copy of a request. It did so with `re.subst`, and that and Kamailio's buffers for variables end at 8 KB. It did not do so in the SDP that stands in for a missing offer.

**Fix.** The route that makes every such copy rewrites the body itself. `pv_buffer_size` is 64 KB. That alone did not do, since `re.subst` has a buffer of its own.

**Cost.** Larger buffers in each of Kamailio's processes.

**Tests.** `TestARateThatIsNotAStreamsASIsReserved`, `TestAFaxIsReservedAfterAnInviteWithNoOffer`.
