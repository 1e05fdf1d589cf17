# Rx went by the gateway's wall clock

**Found by** a model tester.

| The gateway | What happened |
| --- | --- |
| It restarted 1 h fast. | It released 10 of 10 live calls whose lifetime had been shortened, with no abort. f3e7481d did not. |
| It was 1 h fast or slow. | It stated 1 s or 4,191 s for a call with 595 s left. |
| It was fast by more than a lifetime. | It forgot a termination after a minute, which an edge then lost. |
| It restarted with the right time. | It held a call of 6 s for 31 s. |

**Cause.** The edge's expiries were compared with the gateway's wall clock, and the gateway's file held wall times. A pause of 30 s after a start only delayed the harm.

**Fix.** A `Get` in a batch now has `expires_in`, which gives the edge's time. A gateway reads that with each update, check and listing, and keeps every moment on its monotonic clock.
A shortened lifetime counts from its revision's time, is not saved, and is judged against the answer that has just come. The file counts in the gateway's uptime.

**Considered.** Revisions and events alone bound the edge's time from below, with no new field. But a gateway that has just started beside a quiet edge would then overstate lifetimes.

**Cost.** There is one more field in the API, and one more read for each listing. Speed was not measured. A debt is kept longer by the time for which the gateway was down.
An edge of f3e7481d gives no `expires_in`, so beside one a fast clock still understates a lifetime that was not renewed, and a restart can add to a shortened one.

**Tests.** Those in `internal/serve/rx/clock_test.go`.
