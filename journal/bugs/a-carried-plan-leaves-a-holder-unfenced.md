# A refounding's carried plan left a live holder unfenced

**Found by** a model tester, on real processes (`carried-plan-leaves-a-holder-unfenced.py`).

**How it showed.** After a snapshot an edge was retired, or its link was removed, forgotten and added again. The fleet was put back, started by itself, and that edge admitted 900 Mbps on the link.
After `put-back all` and `refound` nothing was fenced for it there, and a link of 1,000 Mbps had 1,800 admitted.

**Cause.** A refounding fences the holders that its plan lists. Retiring and forgetting take an edge off that list because it holds nothing, and a put-back makes that false. It is the neighbour of [the lapsed `max_ttl`](a-lapsed-max-ttl-shortens-a-fence.md).

**Fix.** Before it carries the folder's plan, `refound` asks each edge that would lose a share in this way what it holds (`checkDropped`). It refuses while one has live reservations on such a link, or is in reach and does not say.
The operator lets them expire, or stops their traffic and then the edge, or goes on from the nodes' topology, which fences it. A Release cannot be served before the refounding.
An edge can be silent or have forgotten its admits, so the attestation also names each such edge and link.

Putting the holder back into the carried plan is not enough. A retired edge's name and address may be another's by then, and `fence end` cannot name it. A forgotten link's number may be another link's, and its name may come back under another number, or only later.

**Test.** `TestARefoundingCarriesNoPlanThatWouldLoseCountOfLiveReservations` fails without it.

The first fix asked only edges that could still admit on the link. A model tester got 180% again through one that had admitted and then begun to drain (`draining-holder-is-not-checked.py`).
Former holders are now asked too, and the test's case "it had left, and is retired" fails without that.

**Cost.** Such a refounding takes one more step. It is refused too for unexpired reservations of the snapshot that were released afterwards, since nothing tells those apart.
An edge that reaches no other node has no confirmed time, so its reservations do not expire. Another node must be reissued first, or the refounding must go on from the older topology (`survivor.py`).

**If the newer plan spreads from a node**, such as one whose disk was issued from the folder, nothing is carried and nothing is checked. So a refounding also fences whatever the surviving books charged
to an edge that the plan has retired, or no longer lists on that link's number. A link that is added again takes its steward's first free number, which is its own unless another link was forgotten or added meanwhile.
`TestARefoundingFencesALinkThatWasForgottenAndAddedAgain` failed while only retired edges counted.

**What is left.** Under another number or another steward, the fence lands on the old number, and the link can be granted twice: `TestKnownIssueALinkThatIsAddedAgainUnderAnotherNumberIsNotFenced`.
The books have numbers and no names, and the plan has dropped the name. So for the founders this history is the same as one in which the added link is another fibre, and a second steward's books show nothing amiss at all.
To fence every newer link of every steward would stop links that were never touched. A fix is known and not built: ledgers would record links' names, and a refounding would gather the debts of all stewards by name.
