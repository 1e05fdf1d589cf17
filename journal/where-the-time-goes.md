# Where the time goes at full size

## The question

The target is 1,000 machines at 250,000 reserves a second, with every edge within 5 ms. No release has run it with one edge to a machine.
One 32-core machine cannot say what a one-core cabinet does with its time, since its edges share a disk and nobody waits for a core. Nor can it say why the slowest of a thousand edges are slow, or when the steward machines give out.
So: at full size, how far is a request from the limit, what do the machines do meanwhile, why are the last ones last, and what breaks first at twice the load?
