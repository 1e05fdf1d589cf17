# Sessions that trimmed their rates never gave way

**Found by** a model tester, with `sessions-that-trim-their-rate-never-give-way`.

**How it showed.** Sessions of the last class lowered their rate by 1 kbps before each renewal. After six ttls a link of 300 Mbps held 798, or 10 of 20 first-class calls were still on a cut fibre.

**Cause.** A cut names lots by their exact size. The change put a session into a lot that the steward had yet to hear of.

**Fix.** A cut also says how much of each class stays in all. If more would stay although everything that it names went, the edge refuses renewals that are no larger than a named lot, or than that surplus.
New members of a stream are put to the same test.

**A wrong guess.** That rule alone left 4 sessions where 12 fitted, since sessions also slip *into* a lot that is to go whole. So the total is a floor too: nothing is refused once the class is down to it.

**Cost.** One new field, from feature version 7, so the bug stays until `finish-upgrade`. Until the steward has heard of a change of rate, another session of the class may be refused in the place of the one that changed.

**Test.** `TestSessionsThatTrimTheirRatesGiveWayAllTheSame`. Of 34 sessions, 12 fit. Before, all stayed if they renewed together, and 7 or 8 if they did so in turn.

A second model reader notes that the exception in docs/api.md, for just after a change of rate, weakens that promise and is no fix. It has its row among the known issues.
