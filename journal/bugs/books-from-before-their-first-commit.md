# Books from before their first commit took a witness for a thief

Found by a model that went through the known issues, in [the refused work](../the-refused-work.md).

An added or refounded steward drew its secret at its first commit. Machines that went back to before that drew another, ignored an honest edge's tagged promise, and could grant a link twice.

**Fix.** The refounding's order, or the Arbiter's leave, gives all founders one secret, and each saves it in its first snapshot.
A steward that was founded at feature version 6 keeps the issue. The refused work took any edge's bare word for such books, which here would let a stolen key stop a steward that is safe from that today.

**Cost.** Three fields, from feature version 7.

**Test.** `TestBooksThatWereGivenTheirSecretHeedAWitnessFromTheirFirstCommit`. Three more follow the secret to the founders' disks.
