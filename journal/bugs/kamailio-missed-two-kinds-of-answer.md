# The Kamailio example missed two kinds of answer

**Found by** a model tester.

**How it showed.** A call whose `200 OK` had a multipart body was connected with nothing reserved. After an INVITE with no offer, an answer of 5,064 kbps in a `PRACK` passed with 564 booked.

**Cause.** The example looked only at bodies of type `application/sdp`, and for late answers only in an `ACK`.

**Fix.** It finds SDP among a body's parts, and weighs the first `PRACK` that answers.

**What failed.** `sdp_content` alone is true for a multipart body with no SDP. Ending the call at the `PRACK` neither cancelled the callee nor terminated the session, so it ends at the `ACK`.

**Cost.** The module `sdpops`, and one more table.

**Tests.** `TestAnAnswerInABodyOfSeveralPartsIsReserved`, `TestAnAnswerInAPRACKMayTakeNoMoreEither`.
