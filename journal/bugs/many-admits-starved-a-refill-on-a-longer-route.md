# Many admits starved a refill on a longer route

**Found by** a model tester, on real processes, in [the fix for longer routes](a-longer-route-made-refills-crawl.md). 0.7.0 has it too.

**How it showed.** An edge with 7,000 admits a second was cut off, and its round trip then was 200 ms and not 2. Neither backup had caught up 25 s later, and a lost disk took 269,400 acknowledged admits. With 200 ms from the start they caught up in 10 s.

**Cause.** A sounding was discarded if over 128 KiB was under way, lest it take a queue of admits for the line. On a long line the admits alone are more than that. They also fill the least window, so the refill sent nothing at all.

**Fix.** Such a sounding counts if the one before it took as long, within 20 ms. With the refill paused, a queue would have grown or drained. The same run then caught up in 11 s, and lost nothing.

**Cost.** On a modelled line that admits fill to 83%, an admit waits up to 108 ms for the line during a refill, and not 49. That refill made no progress before.

**Test.** `TestARefillBesideManyAdmitsKeepsItsPaceOnALineThatHasGrownLonger` fails without it. `TestARefillMakesNoLongQueueOnALineThatAdmitsAlmostFill` guards the cost.
