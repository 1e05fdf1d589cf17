# Merge override in another case is refused

**Found by** a model tester, on real processes of f3e7481d. It is **open**. The cause was read in the code, and no fix has been tried.

- **Takes.** `{<<: *base, Capacity: ...}` where the base has `capacity`.
- **Seen.** Refused as a repeated key.
- **Control.** The same case holds.
- **Cause.** `walker.entries` compares keys exactly, and `fields` in lower case.

**Test.** The case `merge-override-in-another-case-is-refused` is expected to fail.
