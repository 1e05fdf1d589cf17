# A webhook stuck to a silent connection

**Found by** a model tester.

**How it showed.** Once its HTTP/2 connection dropped all packets, a webhook got nothing for the 100 s of the test.

**Cause.** A time-out ends only its own stream, so every retry took the same connection.

**Fix.** A connection that is quiet for 10 s is pinged, and a failed request closes the idle ones. The same case now recovers in 10 s.

**Cost.** Those pings.

**Tests.** `TestASilentHTTP2ConnectionIsGivenUpThoughItIsNeverIdle`.
