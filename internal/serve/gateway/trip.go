package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"headroom/api"
	"headroom/api/reason"
	"headroom/client"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/uplink"
)

const (
	callBytes     = 16 << 10 // A call's goroutine, headers and first buffer take about this much.
	shortcutBytes = 4 << 10  // One without a goroutine takes this.
)

var errBusy = reason.Overloaded.New("too many of this token's calls are waiting in the gateway; try again shortly, with fewer or smaller calls at once")

var errUnguarded = reason.NotAllowed.New("the node is on loopback and checks no token, so a gateway that serves TLS passes it nothing")

// trip is one call's way to a node and back, with the memory that it ties up.
type trip struct {
	route
	g      *gateway
	conn   *intake.Conn // The caller's. It is nil for a probe or a search.
	party  *party
	link   *link
	dialed bool // The link was opened for it.
	brief  bool // It is a probe.
	held   int64

	// These are set only for a call to the leader of a pair.
	line     *client.Line
	lead     *client.Lead
	cutShort bool // Its last call was sent, and not answered.
}

// begin takes a call's first bytes of the budget. Unless that fails, the trip must be ended.
func (g *gateway) begin(from *intake.Conn, to route, bytes int) (*trip, error) {
	t := &trip{route: to, g: g, conn: from}
	return t, t.begin(bytes)
}

func (t *trip) begin(bytes int) (err error) {
	if t.g.TLS != nil && (checksNoToken(t.node) || checksNoToken(t.node.Standby)) {
		return errUnguarded
	}
	if t.party = t.g.parties.of(t.authorization); t.brief && t.party == t.g.parties.strangers {
		t.party = t.g.parties.vetting
	}
	if t.toLeader && t.node.Standby != nil {
		if t.line, err = t.g.Topology.Line(t.node); err != nil {
			return err
		}
		t.lead = t.line.Lead()
	}
	if t.link, t.dialed, err = t.g.links.to(t.node, t.party, t.lead); err != nil {
		return err
	}
	return t.take(bytes)
}

func checksNoToken(n *client.Node) bool { return n != nil && strings.HasPrefix(n.URL, "http:") }

// relink moves the call to the link that a new one would take.
func (t *trip) relink() error {
	next, isNew, err := t.g.links.to(t.node, t.party, t.lead)
	if err == nil && next != t.link {
		t.link.held.Add(-t.held)
		next.held.Add(t.held)
		t.link, t.dialed = next, isNew
	}
	return err
}

// take is hold for a call that can still be refused.
func (t *trip) take(bytes int) error {
	if !t.g.parties.allow(t.party, t.link, int64(bytes)) {
		return errBusy
	}
	t.hold(int64(bytes))
	return nil
}

func (t *trip) hold(bytes int64) {
	t.held += bytes
	t.g.parties.hold(t.party, t.link, bytes)
}

func (t *trip) end() { t.hold(-t.held) }

// onLink sends a call. If the link turns out to have been closed for idleness just before, it takes another.
func (t *trip) onLink(send sender) error {
	if err := t.g.pulse.check(t.conn); err != nil {
		return err
	}
	sent, err := send(t.link.conn)
	if !sent && errors.Is(err, uplink.ErrSpent) {
		t.g.links.forget(t.link)
		if refusal := t.relink(); refusal != nil {
			return refusal
		}
		sent, err = send(t.link.conn)
	}
	if err != nil {
		return t.failure(err, sent)
	}
	return nil
}

// failure is the status of a call that got no answer. Only one that was never sent may look like a refusal.
func (t *trip) failure(cause error, sent bool) error {
	why := reason.Unavailable
	if errors.Is(cause, context.DeadlineExceeded) {
		why = reason.TimedOut
	}
	switch {
	case sent:
		return why.Errorf("%s gave the gateway no answer, and the call may have taken effect: %v", t.node.ID, cause)
	case errors.Is(cause, uplink.ErrFull):
		return errBusy
	case errors.Is(cause, api.ErrNotLeader):
		return reason.NotLeader.Errorf("not the leader: neither half of the pair %s leads it now, so the call had no effect", t.node.ID)
	}
	return why.Errorf("the gateway cannot reach %s: %v", t.node.ID, cause)
}

// head begins a request's headers.
func (t *trip) head(fields uplink.Fields, method, target string) uplink.Fields {
	fields = append(fields, uplink.Fields{
		{Name: ":method", Value: method}, {Name: ":scheme", Value: t.link.scheme}, {Name: ":authority", Value: t.link.host},
		{Name: ":path", Value: target},
	}...)
	if t.authorization != "" { // Callers who share a connection must not learn each other's tokens from its compression.
		fields = append(fields, uplink.Field{Name: "authorization", Value: t.authorization, Sensitive: !t.g.parties.isProven(t.party)})
	}
	return t.appendRoute(fields)
}

// exchange sends a whole request, and returns the node's whole response, which may overwrite the body.
func (t *trip) exchange(ctx context.Context, path string, head uplink.Fields, body []byte) (response uplink.Response, _ error) {
	buffer := body[:0]
	if t.line != nil { // The body may be needed again.
		buffer = body[len(body):]
	}
	err := t.atLeader(ctx, func(conn *uplink.Conn) (sent bool, err error) {
		if response, sent, err = conn.Do(ctx, head, body, buffer); err == nil && t.missedLeader(response) {
			return false, api.ErrNotLeader
		}
		return sent, err
	})
	if err != nil {
		return response, err
	}
	return response, t.learn(path, response)
}

// learn takes what a node's answer says of the token and the topology. It returns an error to send in its place, if any.
func (t *trip) learn(path string, response uplink.Response) error {
	switch err := statusOf(response); {
	case err == nil && !t.g.parties.isProven(t.party) && strings.HasPrefix(path, "/headroom.v1.") && showsStatus(response):
		t.g.parties.prove(t.authorization)
	case status.Code(err) == codes.Unavailable && !strings.HasPrefix(path, admissionPrefix):
		t.g.speaker.Add(1) // The node may be cut off, and another may do better.
	default:
		return t.checkTopology(err)
	}
	return nil
}

// checkTopology replaces a node's word that it is the wrong edge. The caller is not at fault, and would take the code to mean that its id has ended.
func (t *trip) checkTopology(answer error) error {
	if api.IsNotLeader(answer) { // The edge may have a standby that this topology lacks.
		t.g.Topology.Refresh()
	}
	if !api.IsWrongEdge(answer) {
		return nil
	}
	t.g.Topology.Refresh()
	return reason.Unavailable.Errorf("the gateway and %s have different topologies for now (%s)", t.node.ID, status.Convert(answer).Message())
}

// Invoke makes one of the gateway's own gRPC calls, with the caller's token.
func (t *trip) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	body, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, prefixBytes, 512), request.(proto.Message))
	if err != nil {
		return reason.InvalidRequest.New(err.Error())
	}
	binary.BigEndian.PutUint32(body[1:], uint32(len(body)-prefixBytes))
	head := append(t.head(make(uplink.Fields, 0, usualFields), http.MethodPost, method), uplink.Field{Name: "content-type", Value: grpcType})
	response, err := t.exchange(ctx, method, head, body)
	if err == nil {
		err = statusOf(response)
	}
	if err != nil {
		return err
	}
	if len(response.Body) < prefixBytes || proto.Unmarshal(response.Body[prefixBytes:], reply.(proto.Message)) != nil {
		return reason.Internal.Errorf("the answer of %s cannot be read", t.node.ID)
	}
	return nil
}
