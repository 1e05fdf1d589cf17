package admit

import "headroom/internal/core/call"

// The API judges a token as its request comes. One that waits here must not be admitted once that has been revoked.

var revoked = call.Answer{Outcome: call.Denied, Cause: "the token was revoked while the request waited"}

// noteRevocations marks the requests whose tokens a new plan has ended.
func (ws *waits) noteRevocations() {
	was, is := ws.tokensOf, ws.plan()
	if ws.tokensOf = is; was == is || len(ws.kept) == 0 {
		return
	}
	ended := map[string]string{}
	for _, t := range was.Keyring("", "") {
		ended[t.Name] = t.Digest
	}
	for _, t := range is.Keyring("", "") {
		if ended[t.Name] == t.Digest {
			delete(ended, t.Name)
		}
	}
	for _, w := range ws.kept {
		for o := range operations(&w.request) {
			if _, gone := ended[o.Caller]; gone {
				w.request.Revoked = true
			}
		}
	}
}
