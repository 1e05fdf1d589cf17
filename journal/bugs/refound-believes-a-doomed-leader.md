# `refound` believed a leader that had lost its majority

`TestAStewardRefoundedInTheOnlyRegionLeftGetsALeader` failed once while we ran verify/e2e over and over.

**How it showed.** Two of three members were killed, and `refound` said at once that the steward "has a leader, n1, so it needs no refounding". The survivor had won an election between the two kills.

**Cause.** A leader takes up to 2 s to notice that it has no majority. The command took its word, although its own survey had just found the other members silent.

**Fix.** If half or more of the leader's voters did not answer the survey, the command waits for it to resign, for up to 10 s. It still refuses for as long as anybody leads.

**Test.** `TestRefoundOutwaitsALeaderThatHasLostItsMajority` in `cli/refound_test.go` fails without it. The end-to-end test is unchanged.

**Cost.** A refusal takes 10 s if the leader reaches members that the asked edge does not.
