# A merge's override in another case was refused

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** `{<<: *base, Capacity: ...}` was called a repeated key.

**Cause.** Merging compared keys exactly, and reading fields in lower case.

**Fix.** Fixed keys are merged in lower case. Names of paths, labels and classes are still compared exactly.

**Cost.** None.

**Test.** `TestAKeyOverridesAMergedOneInAnyCaseUnlessItIsAName`.
