# A lead that was out of date freed room early

**Found by** a model tester, on real processes. Its script tried several kinds of restart in turn, and the later turns failed whatever their kind. 0.9.0 has it too, and the fix that remembers a lead had missed it.

**How it showed.** All wall clocks were 150 ms fast. The peers' were put right, the edge stated an expiry, and they went fast again. Another reservation had the room up to 78 ms before that expiry.

**Cause.** The edge remembers the least bound on its lead, so that a moment with no reply costs nothing. It had learned that bound while all were fast, and kept it against replies that showed more.

**Fix.** A reply that shows the time to be further ahead of a wall clock than the bound allows ends that bound.

**Cost.** None among sound clocks. Beside a peer whose wall clock is slow, the remembered lead can rise to 250 ms.

**Test.** `TestClocksThatJoinAFastOneASecondTimeEndNothingEarly`.
