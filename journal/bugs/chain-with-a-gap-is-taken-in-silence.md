# Chain with a gap is taken in silence

**Found by** a model tester, on real processes of f3e7481d. It is **open**. The cause was read in the code, and no fix has been tried.

- **Takes.** A `--ca-cert` that ends in the root but lacks a CA between, or ends in another root.
- **Seen.** `init` says nothing, `ca.crt` lacks the root, and OpenSSL callers refuse the edge.
- **Control.** The whole chain holds.
- **Cause.** `Authority.HasRoot` asks only whether some certificate is self-issued.

**Test.** The case `chain-with-a-gap-is-taken-in-silence` is expected to fail.
