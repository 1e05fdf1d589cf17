# A change of machines weakened a steward

**Found by** a model tester, on real processes.

**How it showed.** One `apply` replaced five machines with three. Before any new one ran, the steward was down to three old ones, and the loss of two stopped it.

**Cause.** Members that the plan had dropped were cut to the new size at once. The new test showed two more ways: the old member that made room was picked without regard to regions, and a steward that grew from three to five stayed at four, with two in one region.

**Fix.** Until all wanted members have joined, a steward keeps the size that its working voters allow. The one that leaves is the one without which the rest are best spread. A learner that would give its region half of the votes waits for a second.

**Cost.** `retire` of an old machine waits until the new ones run. Members still change one at a time, so each exchange passes through an even number for a few commits. Once all that the plan wants have joined, the steward is as strong as that plan.

**Test.** `TestAStewardIsNoWeakerWhileItsNewMachinesAreInstalledOneByOne`. All six of its changes failed before.
