# In a cluster of two, a stop said that its disk could be thrown away

**Found by** a model tester of the operator's tools, with `disk-swap-in-two-exits-0.py`.

**How it showed.** The manual replaces a disk after a stop that exits with 0. With two edges the steward then had no majority, `refound` put the new folder in doubt, and on a link 60% full none of 60 reservations could renew.

**Cause.** The exit status asked whether the edge's log and the copies that it keeps were safe elsewhere, and not whether its replicas were.

**Fix.** A stop also exits with 4 if it votes in a steward of one or two, whose others can never rebuild it. A larger steward that merely has a member away can do so later, and is left out.

**Cost.** Every stop in a cluster of two exits with 4, as does that of a steward's only machine or one of its two.

**Test.** `TestAMemberOfAStewardOfTwoSaysToKeepItsFolder` in the rig fails without the fix.
