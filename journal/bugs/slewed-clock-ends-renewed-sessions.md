# Slewed clock ends renewed sessions

**Found by** a model tester, on real processes of f3e7481d. It is **open**. The cause was read in the code, and no fix has been tried.

- **It takes** a caller's clock that is slewed forward, by about one ttl in all, and no other fault.
- **Seen** in 3 of 3. The session ended with "the edge did not answer before the expiry", just as the edge had renewed it for a whole ttl.
- **Control:** no slew.
- **Cause.** The client goes by CLOCK_MONOTONIC, which is slewed. Also, `edgeClock.observe` drops every reading that falls behind, so the error adds up over the session's life instead of ending at each renewal.

**Test.** The case `slewed-clock-ends-renewed-sessions` is expected to fail.
