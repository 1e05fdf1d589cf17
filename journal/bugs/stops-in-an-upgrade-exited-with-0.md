# Stops during an upgrade exited with 0 on the only copy

**Found by** a model tester, on real processes.

**How it showed.** A node that waited to convert its folder exited with 0, and replacing its disk lost 100 of 200 reservations. Before `finish-upgrade`, another did so with the only copy of 119,000 events.

**Cause.** Both took not knowing for safety. At feature version 5 an empty catalogue may mean all or nothing, so nobody was asked.

**Fix.** A node with an unconverted folder exits with 4. At version 5 the question has a digest that cannot match, so the peer lists what it has. A node with another edge's volumes needs that edge's word that it fetches none, where it used to need only no word to the contrary.

**Cost.** Whole lists are sent until the upgrade is finished. A former backup that still has a dead edge's volumes exits with 4.

**Test.** `TestAFolderIsNotConvertedBeforeItsHomeIsUpgraded` and `TestAStopKnowsOfOlderEventsBeforeAnUpgradeIsFinished`.
