# A moved minority stopped a steward that was shrinking

Found by chaos, in [the refused work](../the-refused-work.md).

The removal of a member needed the moved copy, and the copy waited to be discarded by a majority that the coming roster lacked. [Two earlier tries](../moves-while-shrinking.md) each discarded something.
A moved member also never asked a node again once that node's replaced machine had said that its replica was gone.

**Fix.** The copy recovers like a disk that stayed, once every voter has answered and a majority of the present roster has a leader and needs no recovery. Two such majorities share a member, so of two copies the second hears of the first. It raises the term, so that no leader counts on what it has acknowledged. It also repeats its question to those that were gone. Chaos's operator no longer steps in here.

**Cost.** One election.

**Test.** `TestAMinorityThatIsMovedWhileAStewardShrinksNeedsNoOperator` and `TestAMovedMemberAsksAgainOneWhoseTwinSaidThatItWasGone`. `TestCopiesOfAShrinkingStewardNeverFormASecondGroup` guards the other side.
