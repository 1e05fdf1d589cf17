# Silent connections shut peers out

**Found by** a model tester.

**How it showed.** Beside 1,000 silent connections to each peer port, a restarted edge served nothing for 45 s.

**Cause.** Each kept one of 256 places for handshakes for 30 s.

**Fix.** When all are taken, a caller makes way once it has kept the node waiting for 0.2 s before its hello, or 1 s in all. A handshake may have 32 KiB. The edge now renewed after 0.3 s, in one run.

Closing the oldest at once was not built: in a busy start, honest callers wait in their own queues and in this node's.

Strangers who send a hello drained at only 256 a second, which by arithmetic is 16 s for a full kernel queue. So while the lobby is full, a caller is now closed at once if one from its address, or its /64, has had to make way.
An address is spared if the topology lists it or a peer has proved itself from there, since slow honest callers stall too.

**Cost.** A very slow peer may have to dial again. Strangers at a node's own address, or with thousands of addresses, still delay a peer as before. Until the handshake ends, nothing else tells them from it.

**Tests.** `TestStrangersWhoStallMakeWayForAPeer`, `TestStrangersWhoHaveStalledQueueAheadOfNoPeer`.
