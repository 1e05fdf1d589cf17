# Unfinished fixes

One fix was written but not checked well enough to ship. Its commit is in the history, and none of its changes is in the tree. `git cherry-pick` brings it back.

## Renewing in part after a break: 0c92d19f

As many sessions renew as fit beside the fence, the most important class first. On its first build, `fenced-edge-hoards-a-shared-link` held, 38 of 400 sessions lapsed under a class limit, and 86 of 90 on a full link. Without it all lapse. 700 chaos seeds and its Spin searches passed.
The commit has its own journal entries. In Spin, renewing inside the fence overbooks unless freed room is held until a backup knows, and so does resuming a closed log while cut off.

- Its last merge was never built, and its tests were not seen to fail without it.
- By reading, `Trial.Rename` would let a batch confirm an entry that no quota covers. Each caller of `try` must set `covered`, and `IsCovered` must return that for a key that was tried.
- It loosens `check/fit.go` to count only confirmed reservations, which needs a second reader.

## Ideas that nobody has run

| For | Idea |
| --- | --- |
| A replaced revision reads as lost | At a running edge's break, remember each replaced revision in the kept events. |
| A flood of Releases and a restart | Log the filter with its count of set bits, so that a partial one fails safe. |
| A Go client's only session after a freeze | Bound its hold by the wall clock when the lag is well under a ttl. |
| A very late `Reserve` | Refuse a `made_at` from before the dead minute. The Go client and Rx would have to stop sending such dates. |
