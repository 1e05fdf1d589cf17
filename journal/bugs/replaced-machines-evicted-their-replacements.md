# Replaced machines evicted their replacements

**Found by** a model tester, on real processes.

**How it showed.** An edge exited with 3, was rebooted with its unit enabled, and made its sound replacement exit in turn. A replaced steward machine did the same when its power came back.

**Cause.** Being superseded was saved nowhere. Of two steward machines, the later process won, whatever its disk.

**Fix.** The daemon saves a file `superseded` in the folder, and refuses to start beside it. Of two steward machines the one with the newer disk wins. An edge that was replaced while it was off has heard nothing, so it must still stay off.

**Cost.** Going back to a superseded folder takes deleting that file. The disk's age is sent only at feature version 7.

**Test.** `TestAReplacedStewardMachineThatBootsAgainStopsItself`, and the test of clones in `verify/e2e/doubt_test.go`.
