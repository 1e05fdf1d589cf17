# When is a node's data safe elsewhere?

A stop's exit status, `retire` and `caughtUp` all answer this, and each had its own idea of older events. `shelf/elsewhere.go` now holds what peers have confirmed, and all three go by it. Silence confirms nothing.

| Who asks | What it needs |
| --- | --- |
| A stop | A peer has said, since the stop began, that it has synced each of the edge's volumes that the log does not cover. Each other edge whose volumes are here has said that it fetches none. |
| `caughtUp`, and the lag in `status` | The backup has the log, and at its last answer had every volume that had left the log. No question has gone unanswered for 2 s, and the edge is fetching nothing. |
| `retire` | The edge has let the former copy go. It does so once a present backup has the log and the volumes, and it awaits nothing from the former one. |

`retire` first seemed to need a list of volumes in the operator's protocol. Holding back the edge's `Discard` does the same with no new message, so it works beside 0.7.0, and the copy on disk is the saved obligation.

A backup whose disk is too small is not caught up. Once it has been offered the rest and has declined, it still relieves an outgoing one, or no node before it could be retired.

An acknowledgement for each volume would be prompter than asking, but needs a new message. The answer to an inventory is a digest as long as the two agree.
