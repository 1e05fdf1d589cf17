# Edges that stood in for steward machines were never replaced

Model testers found it: the case `operator/members-not-replaced-before-machines-start`.

Between the `apply` that lists the first steward machines and their start, the edges go on hosting each steward. But new members were drawn only from the machines. Replacing disks in turn, with no fault,
took the members from 5 to 2, and then the books. `refound` refused too, and advised an `apply`, which needs that steward.

While an edge is still a working member and fewer than five members work, a leader now invites edges after the machines. Once the last edge has left none comes back, so a steward on machines behaves as before.
`refound` founds on edges if no steward machine answers, and they hand over as usual.

Making `Plan.Hosts` list the edges until the machines have joined would have been one rule, but the plan does not know who has joined, and each steward moves at its own time.

Tests: `TestEdgesReplaceMembersUntilTheStewardMachinesStart` in the simulator, and `TestAStewardIsRefoundedOnEdgesIfNoMachineRuns`.
The machines are asked first, at 300 ms for each group of equals, so an empty place stays empty for that much longer than without them.
