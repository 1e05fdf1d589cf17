# API at the peer port bricks the edge

**Found by** a model tester, on real processes of f3e7481d. It is **open**. The cause was read in the code, and no fix has been tried.

- **Takes.** A typo that makes an edge's `api` equal its `peer`, and one crash.
- **Seen.** `apply` takes it with no warning. The edge then exits with 1 at every start, "address already in use", even after the right file is applied. `--api-listen` should be a way out; it was not tried.
- **Control.** A typo that names a free port holds.
- **Cause.** `checkAddresses` (placement/draft.go) and the parser compare only peer addresses. An `api` equal to another edge's is taken too.

**Test.** The case `api-at-the-peer-port-bricks-the-edge` is expected to fail.
