package server

import (
	"context"
	"net/http"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/serve/http1"
	"headroom/internal/serve/rpc"
)

const (
	jsonType     = "application/json"
	jsonTypeUTF8 = jsonType + "; charset=utf-8"
)

// shortcuts serve plain JSON calls of one operation, at a fraction of Connect's cost. They share its codec
// and its error writer. A request with anything unusual or wrong about it is left to Connect, before it has
// had any effect. journal/plumbing.md has what they gain.
type shortcuts struct {
	guard   *guard
	methods map[string]shortcut
}

// shortcut is one method, for each version of HTTP.
type shortcut struct {
	need  plan.Role
	http1 http1.Shortcut
	http2 rpc.Shortcut
}

// unusualHeaders are those that the handlers act on, and a shortcut does not.
var unusualHeaders = []string{"Origin", "Sec-Fetch-Site", "Content-Encoding", "Connect-Timeout-Ms"}

// applies reports whether a POST is plain, and from a caller who may make it.
func (s shortcuts) applies(method shortcut, header func(name string) string) bool {
	if contentType := header("Content-Type"); contentType != jsonType && contentType != jsonTypeUTF8 {
		return false
	}
	for _, name := range unusualHeaders {
		if header(name) != "" {
			return false
		}
	}
	if version := header("Connect-Protocol-Version"); version != "" && version != "1" {
		return false
	}
	return s.guard.admitsHost(header("Host")) && s.guard.allows(method.need, header("Authorization"))
}

func (s shortcuts) serveHTTP1(x *http1.Exchange) bool {
	method, ok := s.methods[string(x.PostTarget())]
	return ok && s.applies(method, func(name string) string { return string(x.Header(name)) }) && method.http1(x)
}

func (s shortcuts) offerHTTP2(path string, header func(name string) string) rpc.Shortcut {
	if method, ok := s.methods[path]; ok && s.applies(method, header) {
		return method.http2
	}
	return nil
}

// plainCall tells the error writer which protocol to answer in.
var plainCall = &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {jsonType}}}

func newShortcut[Q, A any](a *admission, name string, convert func(*Q) (call.Request, flaw), respond func(*call.Answer) *A) shortcut {
	return shortcut{roleFor(name), blockingShortcut(name, blocking(a, convert, respond)), quickShortcut(a, convert, respond)}
}

func blockingShortcut[Q, A any](name string, method func(context.Context, *Q) (*A, error)) http1.Shortcut {
	return func(x *http1.Exchange) bool {
		body, ok := x.SmallBody()
		if !ok {
			return false
		}
		awaitTurn(x.Context(), name)
		m := new(Q)
		if jsonCodec("").Unmarshal(body, m) != nil {
			return false
		}
		answer, err := method(x.Context(), m)
		if err == nil {
			body, err = jsonCodec("").MarshalAppend(body[:0], answer)
		}
		if err != nil {
			refuse(x.Writer(), plainCall, err)
		} else {
			x.Reply(http.StatusOK, string(x.Header("Content-Type")), body)
		}
		return true
	}
}

// quickShortcut runs on the connection's own goroutine, and leaves the reply to whoever brings the answer.
func quickShortcut[Q, A any](a *admission, convert func(*Q) (call.Request, flaw), respond func(*call.Answer) *A) rpc.Shortcut {
	const usualBytes = 320 // An admit takes about this many.
	return func(c *rpc.Call, body []byte) bool {
		m := new(Q)
		if jsonCodec("").Unmarshal(body, m) != nil {
			return false
		}
		r, flaw := convert(m)
		a.submit(c.Context(), r, flaw, func(answer *call.Answer) {
			var text []byte
			err := answerError(answer)
			if err == nil {
				text, err = jsonCodec("").MarshalAppend(make([]byte, 0, usualBytes), respond(answer))
			}
			c.Respond(func(w http.ResponseWriter) {
				if err != nil {
					refuse(w, plainCall, err)
					return
				}
				w.Header().Set("Content-Type", c.ContentType())
				_, _ = w.Write(text) // It is only gathered.
			})
		})
		return true
	}
}
