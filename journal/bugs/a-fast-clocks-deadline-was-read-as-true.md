# The checker read a fast clock's deadline as true time

Chaos seed 701501995 ended in `early-reclaim` at 0d1f05f0: a steward took a silent edge's slack "8.2 s before its horizon".

**The history.** All wall clocks were stepped 5 s ahead, and most machines rebooted. A quarter of a second later a steward's leader renewed an edge's deadlines, by the fast time, and could not commit that for over two seconds. The short deadline's term was 1.5 s. The steward reclaimed 2.8 s after the renewal, and the edge had never been told of it.

**Cause.** The steward was right: its stopwatch had counted the whole term. The checker compared the stated deadline with the true time, although that ending of chaos says itself that such statements mean nothing. It takes an edge that is renewed after the step and then falls silent, which is rare there.

**Fix.** The checker is told when the clocks went wrong, and by how much. A deadline that lies within one term of that moment may be a sound clock's, and is held to its stated time as before. Those are the ones that this ending is about.
A later one must last until its stated time less the step, and a whole term past the fault in any case. Three new cases in the checker's tests show both sides of that.
