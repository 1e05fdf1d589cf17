# A target that cannot be made to sync

JetStream syncs every two minutes by default, and has no call that does it sooner. So the state file keeps, beside the cursors, where each edge stood before each recent minute, and the stream's last acknowledgement then.
Such a stretch is dropped once the stream still has that event 150 s later. A new connection is checked before it carries anything, and an acknowledgement whose sequence has gone back shows a loss behind a connection that lasted.

| Option | Why not |
| --- | --- |
| Save only cursors that are 150 s old | Every run from cron would repeat the one before, outside the stream's duplicate window. |
| Go back whenever the server has another id | So would every clean restart, and every other server of a cluster. It is used only where the event cannot be seen. |
| Spool all unsynced events to a file | At 100,000 events a second that is some 7 GB, beside a file that was tiny. |
| Have `retire` wait out the 150 s | I built this first. Every retirement would take minutes, and with cron two runs. |

The last two are combined: only a drained edge's unsynced events are copied, and only if there are too many does `retire` wait.

A server that syncs later, or a stream with other publishers, needs [two more checks](bugs/nats-lost-events-unnoticed.md).
