# Two replaced halves evicted the new pair

A model tester replaced both machines of a pair, and then booted the old two together. The new leader exited with 3, and the edge broke and was fenced. 0.9.0 does the same. One old machine by itself stayed out.

**Cause.** The old two knew each other's addresses, and agreed on which was to start. Three things then let that one through. A paired node showed itself only to its other half. A half asked for a twin only if home's newest run bore its own name. And home checked a log's end only for a half whose partner was silent.

**Fix.** A half whose disk has a predecessor tells home and two other nodes every second that it runs, as a single edge does. Any half asks for a twin once home has heard past its log. From feature version 9, home also refuses a half that has its partner's agreement, until the half knows that its log is out of date. That is needed only if one of the old two has followed the run that leads, so at version 8 that case remains.

**Not chosen.** Home could refuse every such log, but two halves that have both gone back must break. Every start could wait for home's first answer, but each hand-over would then take another round trip.

**Cost.** A replaced half sends up to three more small messages a second. A pair whose two logs are both out of date breaks half a second later.

**Test.** `TestTwoReplacedHalvesThatBootTogetherStayOut`.
