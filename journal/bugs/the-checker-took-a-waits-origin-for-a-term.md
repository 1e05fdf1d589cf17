# The checker took the origin of a wait for a term

Chaos seed 501005503 failed with `repeat-differs`. An `Ensure` that had been given the topology's wait was repeated with one of its own, and the edge rightly took it for the same request.

The checker compares two requests whole, less their waits. [The selective wait](../a-selective-wait.md) had added a field that says where the wait came from, and the checker took that for one of the terms.
It did so in two functions, one for `Reserve` and one for `Ensure`. It would also have let an edge call such a repeat "other terms".

There is now one function, which leaves out all that belongs to the wait. `TestARepeatMayGiveItsOwnWaitInPlaceOfTheTopologys` failed without that.
