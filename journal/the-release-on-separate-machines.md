# The release on separate machines

## The question

This was written before the run. The target is 1,000 machines at 250,000 reserves a second, with every edge within 5 ms. The [last run](where-the-time-goes.md#after-the-one-journal) had only 500 machines, and its build had no standby, hints, trial mode or record of rejections, all of which touch the path of a request.

One large machine cannot answer these, since its edges share a disk and nobody waits for a core:

1. Does the release carry the target's load with one edge to a machine, and how many undisturbed edges miss 5 ms, beside the bare server and 0.8.0 on the same machines?
2. With the outage at the peak, does any call fail at a healthy edge, and how much does the survivors' p99 rise?
3. What breaks first at twice the load?

A thousand machines were asked for, and no more than 500 could be had. So the run has the same shape as the last one, which lets the two be compared. The third question becomes whether those 500 carry the target's whole load.
