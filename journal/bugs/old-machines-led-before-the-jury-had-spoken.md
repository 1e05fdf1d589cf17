# Old machines led before the jury had spoken

**Found by** chaos, in about 1 seed of 12,000. It was a regression of [believing no single edge](../an-edges-key.md).

**How it showed.** A steward was refounded, and every steward machine was then put back to before that. All edges ran and answered. The machines led the old generation again after 1 s, and got the plan only after 2 to 4 s.

**Cause.** An edge answers no probe of an earlier generation. Its plan used to arrive within milliseconds instead, but a jury takes longer than the wait for witnesses.

**Fix** (`awaitsJury` in `replica/witnesses.go`). A member that needs witnesses also waits for a later plan that a peer has named, for up to 30 s after its start or its last new plan.

**Test.** `TestMachinesThatArePutBackToBeforeARefoundingWaitForTheJury` fails without it.

**Cost.** A blackout lasts 30 s longer if an edge names a plan that no running machine and no jury has. `attest` ends that wait.
