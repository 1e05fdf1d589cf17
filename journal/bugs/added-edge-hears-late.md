# An added edge heard the next change seconds late

**Found by** a model, and confirmed on real processes. The first `apply` after an edge had been added took 3 to 5 s, unless that edge had become a member of `core-s1`.

**Cause.** The cluster writes the token's name into a plan as it commits it, and the command put its own proposal into the folders, without that name. A change names the digest of the plan before it,
so the edge refused each one, until a peer lost patience and sent the whole plan. Folders from `cert issue` had the same bytes. Our first guess, that no node had the new one for a peer, was wrong.

**Fix.** After a change, a command that has the cluster's folder asks for the plan again, and records its author (`cli/change.go`). The same `apply` now takes 0.1 s.

**Cost.** One more fetch of the plan for each change. If that fails, or the folder is from an earlier release, the node is as late as before, once.

**Test.** `TestAnAddedNodesFolderHasThePlanJustAsTheClusterHasIt`.
