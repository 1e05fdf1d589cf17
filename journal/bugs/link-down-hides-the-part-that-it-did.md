# Link down hides the part that it did

**Found by** a model tester, on real processes of f3e7481d. It is **open**. The cause was read in the code, and no fix has been tried.

- **Takes.** `link-down A B` while only B's steward has no leader.
- **Seen.** A is down, but the command exits with 1, names neither link and prints no JSON.
- **Control.** With both leaders it names both.
- **Cause.** cli/linkstate.go drops the parts that succeeded.

**Test.** The case `link-down-hides-the-part-that-it-did` is expected to fail.
