# A short horizon

## The problem

A cabinet that went dark froze all of its quota for `max_ttl + lease`, which is four hours where some callers book whole films. Most of that was slack, or the room of sessions that had ended in 90 s.
A model tester saw one freeze 2.3 Gbps of an 8 Gbps span, while its neighbour refused 120 of 300 requests at 67% reserved.

A steward can free only what the silent edge has given up beforehand, since it cannot tell a dead edge from one that is cut off. `short_ttl` has the edge give that up. [The model](models-for-deciding-alone.md) came first.

## The margin
