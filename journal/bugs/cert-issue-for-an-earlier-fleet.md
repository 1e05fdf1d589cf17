# `cert issue` made a folder that an earlier fleet could not start

**Found by** a model tester.

**How it showed.** The new command replaced a lost machine of a fleet that still ran 36f29d99. It succeeded, and that release refused the folder.

**Cause.** The folder had only `plan.pb`, and that release reads `plan.cbor`.

**Fix.** For as long as the cluster's folder has a `plan.cbor`, the new folder gets a copy, so either release starts it. Refusing would have barred the repair of a fleet that was upgraded and has changed nothing since.

**Cost.** One more file. **Test.** `TestCertIssueMakesAFolderThatAnEarlierFleetCanStartAndUpgrade`.
