# Reports and statements in pages

## The problem

After any loss, election, change of plan or link's state, each side sent all its lines in one message. With 10,000 links and two limits on each, that was 30,000 lines, and steps of 100 to 300 ms
at both ends. The edge also wrote every share to the boot mark after each statement, and looked at every share for each report.

## What is kept

A `Full` message now holds a hundred lines, and the rest follow in pages. No new field was needed: a lost page is a gap like any other, and each further page is urgent, so the loss of the last shows too.

- A restatement goes on from where the last stopped. If each began at the first line, a lossy network would never deliver the last.
- News has its own queue, so a refill does not wait behind a restatement. A new limit's first quota at first went as news, and so defeated that.
- An edge is checked in by the first page. A share whose line has not come has no quota, which is the safe side.
- A line reads whether its link drains from the ledger, since the deal that would have noted it may be some slices away.

The boot mark is paged by link id, 64 links to a page. Paging by place in the account looked simpler, but places shift when limits go. A share could then leave an old copy of its totals on another
page, and a restart could spend what had been returned.

Chaos runs with two lines to a page in `TestPromisesHoldWithTinyLimits`.
