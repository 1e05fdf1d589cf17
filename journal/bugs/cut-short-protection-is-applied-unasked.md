# A cut-short protection was applied unasked

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** A file lost its last line, in a `protect` list. `apply` asked nothing. After `link-down`, 400 Mbps were admitted whose real protection had 100.

**Cause.** `cutShort` compared only a path's own links, and only whole names.

**Fix.** It compares both lists, and also notices a file that ends within a name, as in `core-1` for `core-12`. A file that loses whole paths is still asked about only if that strands something, since it can overbook nothing.

**Cost.** Removing the protection of just one path of the last edge now needs a confirmation.

**Test.** `TestApplyAsksWhereverAFileEndsWithinAPath` cuts a path at every byte.
