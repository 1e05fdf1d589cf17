# Ducts with semicolons hide a cut circuit

**Found by** a model tester, on real processes of f3e7481d. It is **open**. The cause was read in the code, and no fix has been tried.

- **Takes.** `ducts: river; bridge`, beside another circuit in `river`.
- **Seen.** `route --down river` exits with 0 and leaves the path on the cut circuit.
- **Control.** With a comma the file is refused.
- **Cause.** topology/inventory.go looks only for a comma.

**Test.** The case `ducts-with-semicolons-hide-a-cut-circuit` is expected to fail.
