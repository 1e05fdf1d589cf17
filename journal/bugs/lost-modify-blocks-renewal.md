# A session was lost because its old terms could not be renewed

**Found by** a model tester of the clients, with `lost-modify-blocks-renewal.py`.

**How it showed.** A session was moved off a cut fibre, and the disk was lost before a backup had that. Each Extend got `LINK_DOWN` for the restored route, and the session ended beside its own empty path.

**Cause.** A session learnt of a lost change only from the revision in an *admitted* Extend.

**The fix.** A session that has been changed since it began follows a refused Extend with a Get. If that shows an earlier revision of its own reservation, it puts the terms back, and then renews.
Sending the Modify blindly would need the restored revision, or else could land late. A revision in every rejection would save the Get, but not for `failed_precondition`, which a removed path gives.

**Test.** `TestASessionPutsBackALostChangeWhenTheOldTermsCannotBeRenewed`.

**Cost.** While such a session is refused, it sends two operations for each pause.
