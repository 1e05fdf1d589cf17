# Silent connections shut peers out

**Found by** a model tester.

**How it showed.** Beside 1,000 silent connections to each peer port, a restarted edge served nothing for 45 s.

**Cause.** Each kept one of 256 places for handshakes for 30 s.

**Fix.** When all are taken, a caller makes way once it has kept the node waiting for 0.2 s before its hello, or 1 s in all. A handshake may have 32 KiB. The edge now renewed after 0.3 s, in one run.

Closing the oldest at once was not built: in a busy start, honest callers wait in their own queues and in this node's.

**Cost.** A very slow peer may have to dial again. Strangers who send a hello drain at 256 a second, so by arithmetic a full kernel queue of 4,096 still delays a peer by 16 s.

**Tests.** `TestStrangersWhoStallMakeWayForAPeer`.
