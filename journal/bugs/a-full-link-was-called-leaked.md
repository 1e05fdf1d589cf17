# A full link was called leaked

Chaos seeds 700600659 and 700601583 ended in `leaked` at 8c729667, with 249,999 of 250,000 kbps reserved in one. The ledger and the edges agreed that the link was full.

**Cause.** Chaos had just gained an ending that cuts a link of a protected path and repairs it. An edge moves reservations without telling anybody, so after a cut the checker counts one only on the links that its two routes share. That is right for finding an overbooking, but the last test wants every kilobit accounted for.
It had always worked because such reservations expire within seconds. In the seeds whose terms are half an hour, they outlived it.

| Option | Verdict |
| --- | --- |
| Leave the cut out of those seeds | It drops a history to please a test. |
| Let the fill accept whatever may lie on the link | Looser for every seed. |
| Release those reservations just after the cut | Tried. One of 274 such seeds still failed, since some get more load afterwards. |
| **Release them just before the fill** | Chosen. The fill demands what it did, and all 274 pass. |
