# Oversized gzip stalled other tenants

**Found by** a model tester.

**How it showed.** 13 requests a second raised another tenant's median from 1.3 ms to over 55.

**Cause.** Connect decompresses all of a message that is too long, to tell its size.

**Fix.** Decompression stops at the limit, and a request counts at its decompressed size. The median was 1.4 ms with and without the flood, in one run.

**Cost.** The error no longer gives the size.

**Tests.** `TestUnpackingStopsAtTheLimit`.
