# Swapped ports shut out every command

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** One `apply` exchanged each edge's peer and API ports. `status` then reached no edge.

**Cause.** Each listener kept all of its former sockets, and waited for the other's port.

**Fix.** A listener gives up a former socket when the plan wants that address for the node's other port, or for another node on its host.

**Cost.** None. Open connections stay.

**Test.** `TestTwoListenersCanExchangeTheirPorts`.
