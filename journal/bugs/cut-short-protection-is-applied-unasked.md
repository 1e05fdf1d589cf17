# Cut short protection is applied unasked

**Found by** a model tester, on real processes of f3e7481d. It is **open**. The cause was read in the code, and no fix has been tried.

- **Takes.** A block-style file that loses its last line, in a `protect` list, and later a fibre cut.
- **Seen.** No question. After `link-down`, 400 Mbps were admitted whose real protection link has 100.
- **Control.** The same cut in `links` is asked about.
- **Cause.** `cutShort` (placement/hazards.go) compares only `Links`.
- **Also, in one dry run.** What `headroom topology` prints, cut at a line's end so that the last edge loses its last path, gives no warning while nothing is reserved on that path.

**Test.** The case `cut-short-protection-is-applied-unasked` is expected to fail.
