# Calls that lay unread counted as fast

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** An edge on one core had 1,000 JSON callers. Over 99.9% of its answers took more than 5 ms, with medians near 50 ms, but `HeadroomSlowAnswers` saw 0.5% to 1.3%.

**Cause.** A call's time began once it had been read and had its turn. An overloaded edge leaves calls in their sockets on purpose, so nearly all of the wait came before that.

**Fix.** The time begins when the call's bytes reached the machine. Linux stamps TCP data on arrival if asked with `SO_TIMESTAMP`, and `tcp_recvmsg` gives the stamp of the last segment that it copied. The same load now reads as 99.9% and 100.0% slow.
Listings keep the old start, since readers wait by design and a watch sends one request for all of its pages.

| Other option | Why not, by argument |
| --- | --- |
| Begin at the read | The wait is before the read. |
| `tcpi_last_data_recv` | It takes a second system call, and counts in ticks of up to 10 ms. |
| Alert on Go's scheduling delay | It says nothing of what callers saw. |

**Cost.** `recvmsg` in place of `read`, and a reading of the clock for each packet that the machine receives. In three alternating runs at 6,000 JSON calls a second, an edge took 92.1% to 95.6% of its core, against 93.3% to 95.7% before.

**Limits.** Calls that share a connection get its latest stamp, so their time can still be too short. macOS stamps no TCP data.

**Test.** `TestTimeThatACallLiesUnreadCountsTowardsItsDuration`.
