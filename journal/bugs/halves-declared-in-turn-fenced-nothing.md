# Halves that were declared in turn fenced nothing

**Found by** a model tester.

**How it showed.** A whole cluster was restored, and an operator stopped, declared and started one node after another. The paired edge had no fence, and booked 1,800 Mbps on a link of 1,000.

**Cause.** A declaration spoke only against its own half's log. That half copied the other's equally old log, which used the declaration up.

**Fix.** A declared half [tells its leader](../asking-all-who-may-know.md#a-declaration-on-one-half), which breaks with its own log. Only such a break uses the declaration up.

**Cost.** One field at feature version 9. Declaring one half now fences the edge.

**Test.** `TestAHalfThatIsDeclaredPutBackHasItsEdgeBreakOnce`.
