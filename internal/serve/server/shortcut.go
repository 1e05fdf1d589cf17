package server

import (
	"context"
	"net/http"

	"headroom/internal/serve/http1"
)

const jsonType = "application/json"

// shortcuts serve plain JSON calls of one operation over HTTP/1, at a fraction of Connect's cost. They
// share its codec, its error writer and the methods. A request with anything unusual or wrong about
// it is left to Connect, before it has had any effect.
type shortcuts map[string]http1.Shortcut

// unusualHeaders are those that the handlers act on, and a shortcut does not.
var unusualHeaders = []string{"Origin", "Sec-Fetch-Site", "Content-Encoding", "Connect-Timeout-Ms"}

func (s shortcuts) serve(x *http1.Exchange) bool {
	method := s[string(x.PostTarget())]
	if method == nil || !isPlainJSON(x.Header("Content-Type")) {
		return false
	}
	for _, name := range unusualHeaders {
		if len(x.Header(name)) > 0 {
			return false
		}
	}
	if version := x.Header("Connect-Protocol-Version"); len(version) > 0 && string(version) != "1" {
		return false
	}
	return method(x)
}

func isPlainJSON(contentType []byte) bool {
	return string(contentType) == jsonType || string(contentType) == jsonType+"; charset=utf-8"
}

// plainCall tells the error writer which protocol to answer in.
var plainCall = &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {jsonType}}}

func shortcut[Q, A any](g *guard, name string, method func(context.Context, *Q) (*A, error)) http1.Shortcut {
	need := roleFor(name)
	return func(x *http1.Exchange) bool {
		if !g.admitsHost(string(x.Header("Host"))) || !g.allows(need, string(x.Header("Authorization"))) {
			return false
		}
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
