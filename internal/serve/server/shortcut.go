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
	method, who := s.find(x.Context(), x.PostTarget(), x.Header)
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

// jsonMethod is one method's shortcuts.
type jsonMethod[Q, A any] struct {
	requestReader[Q]
	service *admission
	name    string
	respond responder[A]
}

func newShortcut[Q, A any](a *admission, name string, convert converter[Q], respond responder[A]) shortcut {
	m := &jsonMethod[Q, A]{requestReader[Q]{convert: convert, decode: (*message.Arena).ReadJSON}, a, name, respond}
	done := m.answerHTTP2
	// Over HTTP/2 it runs on the connection's own goroutine, and leaves the reply to whoever brings the answer.
	return shortcut{name, m.serveHTTP1, func(c *rpc.Call, body []byte) bool {
		return a.guard.confirm(c.Context()) == nil && m.gather(a, c, body, done) == nil
	}}
}

func (m *jsonMethod[Q, A]) serveHTTP1(ctx context.Context, x *http1.Exchange) bool {
	body, ok := x.SmallBody()
	if !ok {
		return false
	}
	awaitTurn(ctx, m.name)
	arena := message.NewArena()
	s, err := m.read(arena, body)
	if err != nil {
		arena.Free()
		return false
	}
	w := awaiteds.get()
	err = m.service.submitFor(ctx, s, w)
	arena.Free()
	var answer *call.Answer
	if err == nil {
		answer, err = w.collect(ctx)
	}
	if err == nil {
		err = m.encode(answer, func(text []byte) { x.Reply(http.StatusOK, x.Header("Content-Type"), text) })
	}
	if err != nil {
		refuse(x.Writer(), plainCall, err)
	}
	if answer != nil {
		s.recycle()
		awaiteds.put(w)
	}
	return true
}

func (m *jsonMethod[Q, A]) answerHTTP2(s *single, answer *call.Answer) {
	err := answerError(answer)
	if err == nil {
		err = m.encode(answer, s.from.RespondOK)
	}
	if err != nil {
		s.from.Respond(func(w http.ResponseWriter) { refuse(w, plainCall, err) })
	}
}

// encode calls send unless it fails. The text is valid only during that.
func (m *jsonMethod[Q, A]) encode(answer *call.Answer, send func(text []byte)) (err error) {
	r := replies.get()
	defer replies.put(r)
	if r.json, err = message.JSON("").MarshalAppend(r.json[:0], m.respond(r, answer)); err == nil {
		send(r.json)
	}
	return err
}
