# A long list of volumes fitted no message

**Found by** a model, while it fixed the handling of disks.

**How it showed.** By its size, the list of over 32 GiB of events could not be sent, so a new disk would have fetched none.

**Cause.** A node listed all its volumes in one message, and remembered 65,536 offers at most.

**Fix.** Lists go in pages of 32,768, which the receiver joins before it judges them. The bound on offers grows with `copy_size`.

**Cost.** A round trip for each page, from feature version 7. The default `copy_size` takes one as a rule. Joining and judging is still one step.

**Test.** `TestANewDiskHearsOfVeryManyVolumesAPageAtATime`.
