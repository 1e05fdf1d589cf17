# A batch was refused otherwise than its parts

**Found by** the model that wrote the reference for batches, whose test had to excuse it.

**How it showed.** A part that overfilled its link read as `aborted` if a later part had an error. And the `Extend` of a stranded reservation got `REASON_LINK_FULL` in a batch, while lesser classes were about to give way and it would alone have been told to try again.

**Cause.** A batch's quota is weighed once, after its last part. A trial that ended early was never weighed, and an extension never saw that weighing's answer.

**Fix.** A trial that ends early is weighed as far as it got, and an earlier part fails first if no refill could help it. One function now turns an extension's `REASON_LINK_FULL` into a wait, in a batch or alone.

Quota that is on its way still yields to a later part's failure. That reason promises that a retry will succeed, and it would not.

**Cost.** A batch that fails after its first part is put to the policy once.

**Tests.** `TestAPartThatOverfillsALinkFailsBeforeALaterError` and `TestAStrandedExtendIsToldTheSameInABatchAsAlone`. The reference's test has lost its excuse.
