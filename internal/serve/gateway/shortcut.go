package gateway

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/rpc"
	"headroom/internal/serve/uplink"
)

// shortcut passes on a small call over HTTP/2 with no goroutine: the caller's reader sends it, and the edge's reader answers it.
// A call with anything unusual or wrong about it is left to ServeHTTP, before any of it is sent. journal/gateway.md has what that gains.
type shortcut struct {
	trip
	path   string
	passed uplink.Fields
	room   [4]uplink.Field // It spares most calls an allocation for those.

	call  *rpc.Call
	began time.Time
	body  []byte // It is kept only for a pair.
}

type shortcutKey struct{}

// An edge always answers these methods within a call's wait, so nothing is lost if it does not hear that their caller has given up.
func hasShortcut(path string) bool {
	switch path {
	case v1.AdmissionService_Reserve_FullMethodName, v1.AdmissionService_Release_FullMethodName, v1.AdmissionService_Extend_FullMethodName,
		v1.AdmissionService_Ensure_FullMethodName, v1.AdmissionService_Modify_FullMethodName, v1.AdmissionService_Get_FullMethodName, v1.AdmissionService_Batch_FullMethodName,
		v1.AdmissionService_Hint_FullMethodName:
		return true
	}
	return false
}

func (g *gateway) offerShortcut(ctx context.Context, path string, header func(string) string) (context.Context, rpc.Shortcut) {
	r := request{http.MethodPost, path, true, header}
	// A gRPC client ends its call at its own deadline, but one of Connect may leave that to the server.
	if !hasShortcut(path) || header("Connect-Timeout-Ms") != "" || fromBrowser(header) || g.check(r) != nil {
		return nil, nil
	}
	to, err := g.routeOf(path, header)
	if err != nil || to.node == nil || g.parties.mayProve(to.authorization) {
		return nil, nil
	}
	if g.isAnotherAccounts(ctx, to.authorization) {
		to.authorization = intake.AnotherAccount
	}
	s := &shortcut{trip: trip{route: to, g: g, conn: intake.FromContext(ctx)}, path: path}
	g.parties.claim(s.conn, to.authorization)
	s.passed = appendPassedOn(s.room[:0], header)
	return context.WithValue(ctx, shortcutKey{}, s), s.send
}

func (s *shortcut) send(call *rpc.Call, body []byte) (taken bool) {
	if s.g.pulse.check(s.conn) != nil {
		return false
	}
	if err := s.begin(shortcutBytes); err != nil {
		return false
	}
	s.call, s.began = call, time.Now()
	if s.line != nil {
		s.body = slices.Clone(body)
	}
	s.g.beginWork(s.conn)
	var room [usualFields]uplink.Field
	taken = s.link.conn.TryGo(s.fullHead(room[:0]), body, s)
	if !taken {
		s.finish()
	}
	return taken
}

func (s *shortcut) fullHead(room uplink.Fields) uplink.Fields {
	return append(s.head(room, http.MethodPost, s.path), s.passed...)
}

func (s *shortcut) finish() {
	s.end()
	s.conn.EndWork()
}

// Answer implements uplink.Answerer.
func (s *shortcut) Answer(response uplink.Response, err error) {
	switch {
	case err != nil:
		s.conclude(response, s.failure(err, true))
	case s.missedLeader(response):
		go func() { s.conclude(s.exchange(context.Background(), s.path, s.fullHead(nil), s.body)) }()
	default:
		s.conclude(response, s.learn(s.path, response))
	}
}

func (s *shortcut) conclude(response uplink.Response, err error) {
	defer s.finish()
	if err != nil {
		s.g.counts.failed(err)
		r := &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {s.call.ContentType()}}}
		s.call.Respond(func(w http.ResponseWriter) { writeError(w, r, err) })
		return
	}
	s.respond(response)
	s.g.counts.answered.Observe(time.Since(s.began).Seconds())
}

var edgeField = strings.ToLower(api.EdgeHeader)

// respond is relay from HTTP/2 to HTTP/2, which needs no map of headers.
func (s *shortcut) respond(response uplink.Response) {
	head := make([]string, 0, 2*(len(response.Head)+1))
	for _, f := range response.Head {
		if !strings.EqualFold(f.Name, edgeField) { // Only the gateway says who has answered.
			head = append(head, f.Name, f.Value)
		}
	}
	var trailers []string
	for _, f := range response.Trailers {
		trailers = append(trailers, f.Name, f.Value)
	}
	s.call.RespondWith(append(head, edgeField, s.node.ID), response.Body, trailers)
}

// restoreHeaders gives a request whose shortcut has declined the headers that the server did not keep.
func restoreHeaders(r *http.Request) {
	s, declined := r.Context().Value(shortcutKey{}).(*shortcut)
	if !declined {
		return
	}
	for _, f := range s.appendRoute(s.passed) {
		r.Header.Set(f.Name, f.Value)
	}
}
