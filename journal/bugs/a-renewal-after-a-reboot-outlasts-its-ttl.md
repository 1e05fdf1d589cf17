# A renewal after a reboot outlasts its ttl

**Found by** a model tester of [the fix for leaps](../wrong-clocks.md#a-leap-that-no-stopwatch-saw), on real processes. That fix caused it, so release 0.7.0 does not have it.

**How it showed.** A cluster of one took 10 s to reboot. An earlier reservation was then renewed for 8 s. For 10 s past that expiry it gave `unavailable`, and its link stayed full, although the edge had run throughout the ttl.

**Cause.** `Leaps.Delay` goes by when a reservation began, and not by when its expiry was set.

**Fix.** None was tried. Nothing is lost or overbooked.

**Test.** `renewal-after-a-restart-outlasts-its-ttl` is expected to fail.
