# A new disk was never trusted

**Found by** a model tester, by reading the code.

**How it showed.** A cluster was founded without `trust_disk`, which an `apply` then set. An edge got a new disk, and had its verdict before the newer plan came. A power loss at any later time of that run fenced it.

**Cause.** The log says whether the disk was trusted while it was written. A run changed that only with a plan that was newer than the log's, and a restored log already names the newest.

**Fix** (`switchTo` in `edge/plan.go`). The log follows every plan that the run adopts.

**Test.** `TestANewDiskIsTrustedByAPlanThatComesAfterItsVerdict` fails without it.
