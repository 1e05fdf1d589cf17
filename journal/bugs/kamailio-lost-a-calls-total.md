# The Kamailio example lost a call's total

**Found by** a model tester.

**How it showed.** A call of 3 Mbps booked 1 kbps or nothing if it had no RTP stream, as a fax has none. It booked 128 if a binary part stood before the SDP. So did a `b=TIAS` of 3 Gbps.

**Cause.** [The total](kamailio-ignored-a-sessions-rate.md) travels in a stream's text. `ims_qos` leaves out `udp` and `udptl` streams, the pattern that writes the total ends at a zero byte, and the script's numbers have 32 bits. A body of several parts counted only with audio or video.

**Fix.** The proxy's own copy of a request calls such streams RTP. A reply's other parts are set aside while it waits, if the pattern finds no stream. `b=TIAS` is read without its last digit, which reaches 21 Gbps.

**Cost.** Each request with SDP is searched once more. The phones get the same bodies.

**Tests.** `TestARateThatIsNotAStreamsASIsReserved`, `TestATIASOfTenDigitsIsRefused`.
