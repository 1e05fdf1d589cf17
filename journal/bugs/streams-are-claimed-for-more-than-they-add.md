# Streams are claimed for more than they add

**Open.** **Found by** a model tester, on real processes, while trying [the fix for a stream on several paths](a-stream-on-several-paths-was-claimed-for-each.md). Both cases are the same before that fix.

**Two rates.** A stranded group had members of 100 and 300 Mbps, beside 100 Mbps of room and lesser sessions of 20 Mbps. 15 of those ended, where 10 were enough.
A pass counts the whole rate of the member that it leaves behind, although the other has brought 100 Mbps of the stream along.

**Two protections.** Two groups of 200 Mbps each had a member on two paths, which gain different lists of links. The link that those share could make room for one stream.
Each move chooses its heirs alone, and they chose different streams. 10 sessions ended where 5 were enough, and the stream that moved lost its member on the other path, in 4 runs of 4.
When both moves chose the same stream, 5 ended and both of its members lived.

**Why they stay.** No fix was tried, for lack of time. The first needs a claim for each link, less what flows there. The second needs moves to prefer the streams that others have chosen.

**Tests.** `TestKnownIssueSessionsGiveWayInVainForAStreamWithTwoRates` and `TestKnownIssueTwoProtectionsChooseDifferentStreamsForOneRoom`.
