# Two halves superseded each other for ever

Chaos seed 502010971 ended `stuck`, after over 800 run numbers in a minute. An operator had declared a leader's disk put back, so that half insisted on a break. Before it got a number its standby took over, and became the only holder.

Home refuses neither a half that insists nor its only holder. Each asked again as soon as it was superseded, and the break, which must fetch a backup's copy, never finished within the other's round trip. The doubling patience that was meant for this held back only a half that needs the other's silence as its ground.

| Option | Verdict |
| --- | --- |
| The half that insists waits | No. The other would go on with a log that an operator has spoken against. |
| A superseded half does not ask at all for a while | No. Home's answer is how it learns of a twin, and of what it waits for. |
| **It asks on a ground that home always refuses** | Chosen. That lasts while it hears that the other is starting, and otherwise for the same patience, or until the other hangs up. |

If both insist, one that has been superseded three times gives way for 4 s, which doubles up to 16 s. Two such halves can still starve each other if a break takes longer than that.
After 0.9.0 the time goes on doubling. `TestHalvesThatBothInsistLetOneFinishABreakOfAnyLength` has backups that take 25 s to answer: it hung before, and now breaks after 113 s.
The price is 4 s or more for an only holder whose rival loses power between its number and its check-in. Home only refuses more often, so the model's safety rules stand.

`TestHalvesThatMayBothStartDoNotSupersedeEachOtherForEver` hung in both cases without this. Its first version passed, since it lost the backups' answers for only a moment. No release had the fault.
