# Other callers' stalled watchers ended a client's sessions

Found by a model tester. On an edge of 256 MiB, 30 watchers stopped reading and the edge was paused for 1 s. Nine in ten of another client's 2,000 sessions expired.

A stream's unread page counted towards the bytes that clients hold, and a stream never times out. The streams that are allowed could hold over twice the limit for ever,
so every response of 16 KiB was dropped. The pause made a backlog, and the renewer answered each dropped batch with another full one.

The number of streams already bounds what they leave unread: a message each, and two buffers of their connection. Counting that freed nothing, since no stream was ever refused for it.
So `rpc.Place` leaves it out of the count while a stream has its place. It counts again when the handler returns, or clients could leave any number of finished streams unread.
Callers that do not read their unary responses can still make the edge drop large ones, so the renewer halves its batch after a failed call, down to 8, and doubles it after an answer.

`TestStalledStreamsCostOtherCallersNothingWhileTheyHaveTheirPlaces` and `TestABacklogGetsThroughAnEdgeThatDropsLargeResponses` failed before. The tester's case now loses no session, even with the old client.

Cost: other callers can hold their whole limit on top of what stalled streams hold. After an outage, the renewer needs five answers to reach full batches again.

A wrong guess: that JSON watchers on HTTP/2 were also reset after 30 s. They take their method's marks as gRPC ones do.
