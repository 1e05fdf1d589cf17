# A test resumed a cluster while others were choosing ports

A model tester found it by reading the tests for ways to fail by chance. It was never seen to fail.

**Cause.** `TestAClusterThatHasAnEdgeNamedAllGoesOn` stops its cluster and resumes it with `up`, and ran in parallel with other tests. A stopped cluster has no claim on its ports,
so each cluster that was founded in between drew the same block about once in 340. With the block taken by hand, `up` fails with "this cluster's ports ... are taken".

**Fix.** The test runs alone, as the others that resume a cluster do. Its steps are the same, and it adds about 3 s to the package. The product is unchanged.

**What is left.** `init` and a stopped cluster still claim no ports. No test of one run meets another so, but two runs of `verify/e2e` that share a network namespace can.
