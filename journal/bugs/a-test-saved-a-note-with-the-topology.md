# A test saved a note with the topology

**Found by** repeating `verify/e2e` on an overloaded machine, where `TestARenamedLinkKeepsItsBooks` failed once in about 35 runs. The product was right.

**How it showed.** `apply` refused a file that `topology` had written, for an unknown key "Note".

**Cause.** The test saved the command's standard error with its output. During an election the command notes there that the steward has no leader.

**Fix.** The test saves standard output alone, as a shell's `>` does. So does the test of a large plan, which compared two such texts. The failure was not forced again.
