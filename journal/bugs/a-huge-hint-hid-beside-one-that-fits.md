# A huge hint hid beside one that fits

**Found by** a model tester, by reading [the fix that it escaped](a-crowd-starved-other-edges-of-a-wide-link.md): `a-hint-that-cannot-fit-hides-beside-one-that-can`. No release has it.

**How it showed.** An uplink had 900 Mbps free, and callers hinted at 1 Gbps and at 500 Mbps. Another asked for 350 Mbps over that link and a core, which fits beside the 500. At all eight edges it was rejected, after its own hint or at its retry. Without the huge hint it was admitted at all eight.

**Cause.** Hints are summed by class, and a class spans sizes of one to four. A class counted as ahead of a request if its mean would fit. The mean here was 750 Mbps, so all 1.5 Gbps counted, the uplink seemed swamped, and nothing was fetched on the core.

**Fix.** Each hint notes whether the link had room for it when it came, and only those that did are summed. Looking at every hint for each rejection would be exact at all times, but an edge keeps up to 1,024.

**Cost.** If the room changes, a hint is misjudged for the rest of its second.

**Test.** `TestAHintThatCannotFitIsInNobodysWayBesideOneThatCan` failed without the fix, and the script now has no rejection.
