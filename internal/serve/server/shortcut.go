package server

import (
	"context"
	"net/http"

	"headroom/internal/core/call"
	"headroom/internal/serve/http1"
	"headroom/internal/serve/message"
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
	path  string
	http1 func(context.Context, *http1.Exchange) bool
	http2 rpc.Shortcut
}

// unusualHeaders are those that the handlers act on, and a shortcut does not.
var unusualHeaders = []string{"Origin", "Sec-Fetch-Site", "Content-Encoding", "Connect-Timeout-Ms"}

// isPlain reports whether a POST has nothing unusual about it.
func isPlain(header func(name string) string) bool {
	if contentType := header("Content-Type"); contentType != jsonType && contentType != jsonTypeUTF8 {
		return false
	}
	for _, name := range unusualHeaders {
		if header(name) != "" {
			return false
		}
	}
	version := header("Connect-Protocol-Version")
	return version == "" || version == "1"
}

// find returns a POST's shortcut and caller. The caller is nil unless the call is plain, and the guard is sure to let it in.
func (s shortcuts) find(ctx context.Context, path []byte, header func(name string) string) (shortcut, *caller) {
	method, ok := s.methods[string(path)]
	if !ok || !isPlain(header) || !s.guard.admitsHost(header("Host")) || s.guard.addressee.check(header) != nil {
		return method, nil
	}
	return method, s.guard.recognize(ctx, method.path, header("Authorization"))
}

func (s shortcuts) serveHTTP1(x *http1.Exchange) bool {
	method, who := s.find(x.Context(), x.PostTarget(), func(name string) string { return string(x.Header(name)) })
	return who != nil && method.http1(who.calls(x.Context()), x)
}

func (s shortcuts) offerHTTP2(ctx context.Context, path string, header func(name string) string) (context.Context, rpc.Shortcut) {
	if method, who := s.find(ctx, []byte(path), header); who != nil {
		return who.calls(ctx), method.http2
	}
	return ctx, nil
}

// plainCall tells the error writer which protocol to answer in.
var plainCall = &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {jsonType}}}

func newShortcut[Q, A any](a *admission, name string, convert converter[Q], respond func(*call.Answer) *A) shortcut {
	return shortcut{name, blockingShortcut(name, blocking(a, convert, respond)), quickShortcut(a, convert, respond)}
}

func blockingShortcut[Q, A any](name string, method func(context.Context, *Q) (*A, error)) func(context.Context, *http1.Exchange) bool {
	return func(ctx context.Context, x *http1.Exchange) bool {
		body, ok := x.SmallBody()
		if !ok {
			return false
		}
		awaitTurn(ctx, name)
		m := new(Q)
		if message.JSON("").Unmarshal(body, m) != nil {
			return false
		}
		answer, err := method(ctx, m)
		if err == nil {
			body, err = message.JSON("").MarshalAppend(body[:0], answer)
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
func quickShortcut[Q, A any](a *admission, convert converter[Q], respond func(*call.Answer) *A) rpc.Shortcut {
	const usualBytes = 320 // An admit takes about this many.
	method := newGatherer(a, convert)
	return func(c *rpc.Call, body []byte) bool {
		if a.guard.confirm(c.Context()) != nil {
			return false
		}
		err := method.serve(c, body, message.JSON("").Unmarshal, func(answer *call.Answer) {
			var text []byte
			err := answerError(answer)
			if err == nil {
				text, err = message.JSON("").MarshalAppend(make([]byte, 0, usualBytes), respond(answer))
			}
			if err != nil {
				c.Respond(func(w http.ResponseWriter) { refuse(w, plainCall, err) })
			} else {
				c.RespondOK(text)
			}
		})
		return err == nil
	}
}
