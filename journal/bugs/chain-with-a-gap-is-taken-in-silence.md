# A chain with a gap was taken in silence

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** `--ca-cert` ended in the root but lacked a CA between, or ended in another root. `init` said nothing, and OpenSSL's callers refused the edges.

**Cause.** `Authority.HasRoot` asked only whether some certificate was self-issued.

**Fix.** `init` and `cert new-ca` follow the chain, and refuse one that has a root and does not lead to it. A cluster that has such a chain already gets the warning for a missing root.

**Cost.** None. **Test.** `TestAChainWithAGapIsRefused`.
