# A roomy backup whose disk had failed let the last copy stop

**Found by** a model tester, with `failed-roomy-disk-lifts-the-allowance.py`.

**How it showed.** One backup was tight and kept up. The other's roomy disk failed or hung, and its process ran on. The tight copy stopped within 200,000 renewals, and a lost disk then took 100 of 100 admits.

**Cause.** Any backup that answered and named no [allowance](uneven-regions-wedge-copies.md) lifted the limit, whether or not it saved anything.

**Fix.** One that has saved nothing for 2 s no longer does (`Shipper.Roomy`). The script restores 100 of 100.

**Cost.** Old events may give way during such a stall, as they do while that backup is away.

**Test.** `TestARoomyBackupWhoseDiskHasFailedDoesNotLiftTheAllowance` was seen to fail without the fix.
