# The Kamailio example ignored a session's rate

**Found by** a model tester.

**How it showed.** `b=AS:4000` at session level booked 192 kbps. So did `b=TIAS`.

**Cause.** `ims_qos` reads only an audio or video stream's `b=AS`.

**Fix.** The example weighs both bodies and writes the totals into the reply. The gateway books what exceeds the streams' rates as one more component. A phone that forges the attribute behind another proxy can so lower nothing.

**Cost.** Each reply with SDP is parsed twice.

**Tests.** `TestARateThatIsNotAStreamsASIsReserved`.

**A second reading.** Comparing a late answer with the call's booked total is sound. The total could be [booked twice](kamailio-booked-a-declined-stream-twice.md) or [lost](kamailio-lost-a-calls-total.md).
