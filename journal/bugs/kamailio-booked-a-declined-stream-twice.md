# A stream that a fork declined was booked twice

**Found by** a model tester. No release had it.

**How it showed.** A 183 booked 6 Mbps of video on a link of 10. Voicemail answered without video, the gateway asked for 12, and the call was hung up and stayed booked.

**Cause.** The gateway took [the call's total](kamailio-ignored-a-sessions-rate.md) less the streams of that one request. But the session keeps a stream that a request leaves out.

**Fix.** It subtracts all the session's streams, once the request has been applied.

**Cost.** None.

**Test.** `TestAForkThatDeclinesTheVideoDoesNotHaveItReservedTwice`.
