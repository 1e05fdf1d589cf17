# A simulated snapshot dropped an operator's declaration

Chaos seed 700603514 ended in `bad-events` at 8c729667: an edge went on alone from an old log, and had lost events that it had shown. It looked like a real loss.

**The history.** Every disk was put back and declared. Before the edge could write anything, chaos took an image of its disk, and later put that back in place. The image had the very logs that the disk had, so chaos rightly held that nothing was lost.

**Cause.** `put-back --node-dir` writes a file into the node's folder, so any snapshot or copy has it. The simulator kept that word beside the disk, and left it out of images. Putting an image back thus erased the declaration, which no real snapshot of that moment could do.

**Fix.** An image has the declaration that its disk had. One from before the declaration still lacks it. `TestAnImageHasTheDeclarationThatItsDiskHad` failed before.

The simulator names the declaration anew when it comes back, where a real node that is reverted in place would know it for the same one.
