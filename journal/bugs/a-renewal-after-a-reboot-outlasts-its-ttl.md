# A renewal after a reboot outlasts its ttl

**Found by** a model tester of [the fix for leaps](../wrong-clocks.md#a-leap-that-no-stopwatch-saw), on real processes. That fix caused it, so release 0.7.0 does not have it.

**How it showed.** A cluster of one took 10 s to reboot. An earlier reservation was then renewed for 8 s. For 10 s past that expiry it gave `unavailable`, and its link stayed full, although the edge had run throughout the ttl.

**Cause.** `Leaps.Delay` goes by when a reservation began, and not by when its expiry was set.

**Fix.** Such a renewal leaves a `book.Hold`: its own time, and when the earlier expiry was due. Only later leaps delay it.
Its time alone would not do. With a fast clock, a short renewal would then end the reservation before its first ttl had passed.

**Cost.** 16 bytes in the record and up to 64 of memory for each, until a renewal finds the leap forgotten. It needs feature version 7. Nothing was timed.

**What is left.** The reservation is still held for what it had left at the stop, [which has no fix](../wrong-clocks.md#what-stays). So `renewal-after-a-restart-outlasts-its-ttl`, whose renewal is shorter than that, still fails.

**Test.** `TestARenewalAfterALeapEndsWithItsOwnTTLOrWithWhatWasLeft`.

A second model reader found that the planted offer which forgets the last expiry only follows the renamed arguments, and is as strict.
