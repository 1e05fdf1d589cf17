# A clean stop cut JSON watches

**Found by** a model tester, with `clean-stop-cuts-json-watches`.

**How it showed.** About half of the watches over HTTP/1.1 ended with no error when their gateway stopped.

**Cause.** A stream takes its connection away from fasthttp, whose shutdown does not wait for those. Edges have the same server.

**The fix.** The server waits for them itself.

**Cost.** A watcher that does not read delays a stop by up to 1 s.

**Test.** `TestAShutdownLetsAStreamSayWhyItEnds`.
