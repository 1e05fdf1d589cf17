# Trust that had been withdrawn still counted as a proof

Found by a model tester of the core (`trust-withdrawn-too-late.py`) and one of the operator's tools (`withdrawn-trust-is-believed.py`).
`trust_disk: false` was applied while an edge was away, and its disk was then put back. It started with the proof `trusted-disk`, said `not_found` of lost admits, and the link reached 111%.

The verdict read trust from the plan on the very disk that it judged, and nobody looked again.

The log now notes that a proof rests on trust, until every steward has checked the run in. That outlasts crashes and clean stops. Meanwhile the proof is lost if the edge adopts a plan that does not trust it,
or if a steward with a newer plan says so in its standing, which comes before any check-in.

Having the edge wait for the steward's plan was the other option. It would delay every trusted start during any change. As built, a steward that lags behind two changes, off and on again, can cost a needless fence.
If no steward of the edge has the new plan yet, nobody can know of it.

`TestTrustThatWasWithdrawnWhileTheEdgeWasOffIsNoProof` has the plan come first, a steward come first, and a start in between. All three failed before with `unbacked-quota`.
