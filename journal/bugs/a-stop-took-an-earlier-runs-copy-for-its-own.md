# A stop took an earlier run's copy for its own

A model reader suspected it, and a model tester showed it on real processes. A stop exited with 0, and a new folder then lacked 200 confirmed admits.

**Cause.** An earlier stop on a stalled disk had shipped hundreds of frames that the disk never had. `Shipper.holds` compared only the incarnation and the position, so that longer copy seemed to have the later run's close.

**Fix.** The copy must reach the close in the same run. It costs nothing.

**Test.** `TestALongerCopyOfAnEarlierRunDoesNotSecureAStop`.
