# Nested AVPs filled a gateway's memory

**Found by** a model tester.

**How it showed.** 256 greetings, each with 8,100 groups within one another, took a gateway of 256 MiB to 679 MiB or more. The sender needed a listed address, but no listed name.

**Cause.** `Dictionary.Check` and `offers` recursed with no limit, so a message of 64 KiB took megabytes of stack.

**Fix.** `Check` refuses a ninth level with 5004. It runs before every other reader, so it bounds those too. Rx itself needs two levels.

**Cost.** None.

**Test.** `TestABadRequestGetsItsErrorAndHoldsNothing`.
