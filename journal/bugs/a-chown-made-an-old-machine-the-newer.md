# A `chown` made an old machine the newer one

A model tester ran `chown -R` on the folder of a replaced machine that had lost power, and booted it. Its successor exited with 3. For a single edge 0.9.0 does the same. For a standby it was new, and came with [the rule that the newer disk wins](../a-name-is-not-a-machine.md#ending-the-old-machine).

**Cause.** A folder that is changed in place counts as a copy, which resets the disk's age. Such a start did not ask for a twin either.

**Fix.** A folder that is touched on the same machine keeps the time at which it came, and asks like any other. Only a copy from elsewhere, or a declared put-back, is newer. At feature version 8 that time is not saved, so it holds for the first boot only.

**Test.** `TestAnOldMachineWhoseFolderIsTouchedStaysOut`.
