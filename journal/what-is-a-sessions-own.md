# What a session may release

A session whose `Ensure` went unanswered does not know whether it holds its id. If it releases blindly, it can end [another's reservation](bugs/a-session-released-what-it-never-held.md). If it never releases, its own stays booked for a ttl.

| Option | What came of it |
| --- | --- |
| `Release` names an owner, and the edge compares. | Not built. It alone is atomic, but it is a new field that the edges of 0.9.0 do not obey. |
| The edge ignores a `Release` with a sequence for what `Reserve` has made. | Built, and undone. It changed a call's meaning, which a test of the edge holds fast. |
| Look with an `Ensure` of sequence 1 alone. | Not built. On an unknown id it books what is about to be released. |
| `Get` before every release that is in doubt, also to make way for another class. | Built. In the storm of late calls, a skipped release left an earlier wish in the way, and a session reported `ID_IN_USE`. |
| **`Get`, and then that `Ensure`, only for the last release.** A wish with another holder simply asks, and looks if it gets `ID_IN_USE`. | Chosen. It also mends a change of class that a lost disk has undone. |

A session that holds its id still releases with one call, so only a failure pays.

Two cases remain. Another box that has the same id, owner and terms cannot be told from the session's own unanswered call. And another caller may take the id between the look and the release, which harms it only if its sequence is below the session's, and so is not the time.
