# A snapshot from before trust was withdrawn went on alone (a limit)

Chaos seed 701703859 ended in `bad-events` at 4531f34a. An edge's `trust_disk` was withdrawn. Its disk then went back, undeclared, to a snapshot from before that, and it booted while no node gave it the later plan.
The snapshot's plan and log both said that the disk was trusted, so the edge went on alone. It had forgotten what it had confirmed since, and spent the old log's quota.

An edge that has only lost power while it is cut off sees just the same. So this is the limit on [trusted disks that go back](../what-nobody-can-notice.md), in a form that the manual had missed: it named only the stewards' side of a withdrawn trust. It now names both.
`TestKnownIssueASnapshotFromBeforeTrustWasWithdrawnGoesOnAlone` shows it.

Chaos means to stay clear of that limit, but asks only whether the present plan trusts the disk, and not whether the image's does. That was left as it is, so chaos can still meet this.
