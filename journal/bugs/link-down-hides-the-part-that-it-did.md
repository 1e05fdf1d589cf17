# `link-down` hid the part that it did

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** `link-down A B` took A down while B's steward had no leader. It exited with 1, named neither link and printed no JSON.

**Cause.** The command dropped the parts that had succeeded, and no command printed a result beside an error.

**Fix.** It names the links that are done, and its error names the others. Every changing command that fails after it has applied something now prints its JSON too, as `attest` and `fence end` can.

**Cost.** None.

**Test.** `TestLinkDownNamesThePartThatItDidAndThePartThatFailed`.
