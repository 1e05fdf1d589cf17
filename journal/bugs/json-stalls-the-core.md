# A few hundred bytes of gzipped JSON stalled an edge

**Found by** a model tester: `ks5-gzipped-json-stalls` in the `known` cases.

**How it showed.** On one core, 200 bodies of 321 bytes held up another caller's Reserve for 9 to 12 s. Each unpacked to 80,000 empty options, which took 50 ms to decode before they were counted and refused.

**Cause.** Only the size in bytes was bounded before decoding, and an empty object costs three bytes.

**Fix.** One pass counts the objects and commas outside strings, and stops at about twice what a valid message can have. The same 200 bodies now delay others by 90 ms in all, most of it unpacking.
A lower limit in bytes for single operations would not have been enough, since a valid one can have 80 KiB.

**Left.** A JSON `Batch` of 1,000 operations may still hold 10,000 objects or 256 KiB of links. JSON calls share one queue, so a flood of those delays other JSON calls by what they take to decode.

**Tests.** `TestAMessageWithTooMuchInItIsRefusedUndecoded` and `TestTheFullestValidMessagesAreDecoded`, in `internal/serve/server`.
