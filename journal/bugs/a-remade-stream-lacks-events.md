# A remade stream lacked events, or got them out of order

**Found by** a model tester, on real processes of 9f70c727.

**How it showed.** A stream that was made anew under another name got 1 of 101 events, and `--once` exited with 0. So did one of the same name, soon after an upgrade from 0.7.0. One that was made anew under a running export got 101, 102, 1, 2 and so on.

**Cause.** The export knew a stream only by sequences. It passed over receipts of another name, a state file of 0.7.0 has none, and it checked only after it had published.

**Fix.**

- A receipt has the stream's name and time of creation. Another name means another stream. So does another time, unless the stream shows the receipt's event: I did not want to rely on every server keeping that time through restarts.
- A state file that has progress and no receipt still says that the stream has had one event.
- Each page waits for a question that began after it was ready: is this the same stream, with the same subjects, and has it not gone back? Pages that wait together share one.

**Considered,** and not built. Asking only after a silence misses a script, which remakes a stream between two polls. The server's notice of a deletion needs another permission.
`Nats-Expected-Last-Sequence` would have the server check, but only with one publisher that sends one event at a time.

**Cost.** One or two more round trips and up to 5 ms for each page, and at most 200 questions a second. A backlog of 8 edges went at 91,000 and 84,000 events a second, and before at 94,000 and 89,000 (`benchmarks/export`, on four cores of a busy machine, over loopback). A state file that moves to an empty stream sends all that the edges keep.

**Left.** A user who may only publish learns of a new stream from an acknowledgement, and so does a page that is on its way just then. [Another publisher hid a stream](another-publisher-hid-a-remade-stream.md) that was remade after 0.7.0.

**Tests.** `TestAStreamThatIsMadeAnewGetsEveryEvent`, `TestAStreamThatIsMadeAnewAroundAnUpgradeGetsEveryEvent` and `TestAStreamThatIsMadeAnewUnderAnExportGetsNoEventOutOfTurn`.

**A second reader** ran an export into an emptied work queue on nats-server 2.9.10. With three replicas, changes of leader, updates and restarts kept the date, and nothing came again.
A lone server changed it at a restart after an update, and the stream got all 80 events again. That stays: a remade stream behind another publisher looks the same, and repeats are allowed.
