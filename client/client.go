// Package client talks to one Headroom edge over gRPC. Client's methods retry what is safe to
// retry, a Session keeps a reservation renewed, and a Stream carries many operations at once. The
// raw stubs are there for everything else. A Fleet finds the edge for each subscriber.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"
	"weak"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/dating"
)

// DefaultPatience is Options.Patience when that is zero.
const DefaultPatience = 2 * time.Second

// silence is how long a connection that is in use may stay silent, though pinged, before it is replaced.
const silence = 20 * time.Second

// Options are a client's settings. The zero value suits an edge on loopback.
type Options struct {
	// TLS is used for an https address. Nil trusts the system's roots.
	TLS *tls.Config
	// Token is the credential, which may be a token file's whole contents. It is sent in the
	// clear only to a loopback address.
	Token string
	// LatestToken, if set beside Token, gives the token for each call, so that a new one needs no new connection.
	LatestToken func() string
	// Patience is how long a call may keep retrying. A negative value turns retries off.
	// It does not cut an attempt short: the context does that.
	Patience time.Duration
	// Dial opens the connection to host:port. Nil obeys HTTPS_PROXY, and otherwise goes on
	// using a name's last addresses while the name servers are slow or away.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Edge and Subscriber name the edge that every call is meant for, by its id or by the address of one
	// of its subscribers. A gateway routes by them, and an edge that is not the one named refuses.
	Edge       string
	Subscriber netip.Addr
	// Tenant has a token that sees all tenants read only this one, and an admin token act for it. It may be "default".
	Tenant string
	// Standby is the address of the other half of the edge's pair. A client learns that from the edge,
	// so it needs this only to begin while the first address is dead. A Fleet does not use it.
	Standby string
}

// line carries a client's calls.
type line interface {
	grpc.ClientConnInterface
	Close() error
}

// Client is a connection to one edge. It is safe for concurrent use, reconnects by itself, and follows the leader of an edge with a standby.
// Calls of Reserve, Extend and Release that are made at the same time share batches, and each keeps its own outcome.
type Client struct {
	// Admission, Status, Directory and Rejections make single attempts. In a client from New, Status and Directory
	// speak to the node at the address given, whether or not that leads.
	Admission  v1.AdmissionServiceClient
	Status     v1.StatusServiceClient
	Directory  v1.DirectoryServiceClient
	Rejections v1.RejectionServiceClient

	options Options
	conn    line
	connect func(context.Context) (*Line, error) // It makes another line like conn, for use until the context ends.
	open    context.Context                      // It ends at Close.
	close   context.CancelFunc
	routes  *routes
	renewer *renewer
	shared  *sharer
	dates   *dating.Clock
}

// ParseAddress reads an edge's address: http://host:port, https://host:port, or host:port,
// which means http on loopback and https elsewhere.
func ParseAddress(address string) (*url.URL, error) {
	text := strings.TrimSuffix(strings.TrimSpace(address), "/")
	bare := !strings.Contains(text, "://")
	if bare {
		text = (&url.URL{Scheme: "https", Host: text}).String() // The % of an IPv6 zone needs escaping.
	}
	u, err := url.Parse(text)
	if err != nil || u.Port() == "" || u.Path != "" || (u.Scheme != "http" && u.Scheme != "https") {
		return nil, fmt.Errorf("%q is not an edge's address, such as http://127.0.0.1:7101", address)
	}
	u.Host = strings.ToLower(u.Host) // Go sends "Localhost" through a proxy, and only "localhost" directly.
	if bare && api.IsLoopback(u.Hostname()) {
		u.Scheme = "http"
	}
	return u, nil
}

// ParseToken reads a token as an editor or a shell may have saved it, with a byte order mark or
// a line ending.
func ParseToken(text string) (string, error) {
	token := strings.TrimSpace(strings.TrimPrefix(text, "\uFEFF"))
	if strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", errors.New("the token is not one word of ASCII; a token file holds only the token")
	}
	return token, nil
}

// New makes a client for an address that ParseAddress accepts. It connects on first use.
func New(address string, o Options) (*Client, error) {
	l, err := NewLine(address, o)
	if err != nil {
		return nil, err
	}
	c := newClient(l, func(context.Context) (*Line, error) { return l.another() }, o)
	given := l.halves[0].conn
	c.Status, c.Directory = v1.NewStatusServiceClient(given), v1.NewDirectoryServiceClient(given)
	return c, nil
}

// NewLine is New for a program that sends its calls by itself, and only wants to know which half of a pair leads.
// Give it Options.Standby, since it learns of the other half only through calls that it has carried.
func NewLine(address string, o Options) (*Line, error) {
	halves := []*Node{{URL: cmp.Or(canonical(address), address)}}
	if o.Standby != "" {
		halves = append(halves, &Node{URL: cmp.Or(canonical(o.Standby), o.Standby)})
	}
	l, err := newLine(func(n *Node) (*grpc.ClientConn, error) { return prepare(n.URL, o.forHalf(n)) }, true, halves)
	if err == nil {
		l.unnamed, l.vague = o.Edge == "", o.Edge == "" && !o.Subscriber.IsValid()
	}
	return l, err
}

// forHalf lets a half that the edge has named show a certificate for its own address.
func (o Options) forHalf(n *Node) Options {
	if n.ID != "" && o.TLS != nil {
		o.TLS = o.TLS.Clone()
		o.TLS.ServerName = ""
	}
	o.Edge = cmp.Or(n.ID, o.Edge)
	return o
}

// prepare checks an address and its options, and returns a connection that opens on first use.
func prepare(address string, o Options, more ...grpc.DialOption) (*grpc.ClientConn, error) {
	u, err := ParseAddress(address)
	if err != nil {
		return nil, err
	}
	if o.Token, err = ParseToken(o.Token); err != nil {
		return nil, err
	}
	transport := insecure.NewCredentials()
	if u.Scheme == "https" {
		transport = credentials.NewTLS(markingRefusals(o.TLS))
	} else if (o.Token != "" || o.LatestToken != nil) && !api.IsLoopback(u.Hostname()) {
		return nil, fmt.Errorf("refusing to send a token to %s without TLS: use https", u.Host)
	}
	dial := []grpc.DialOption{
		grpc.WithTransportCredentials(transport),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(api.Codec{}), grpc.MaxCallRecvMsgSize(64<<20)),
		// With nothing kept, gRPC sends nothing again by itself. It would after REFUSED_STREAM, which HAProxy also says of a call that the edge has applied.
		grpc.WithDefaultCallOptions(grpc.MaxRetryRPCBufferSize(0)),
		// Fixed windows turn off gRPC's bandwidth probes, which double the cost of sparse calls.
		grpc.WithStaticStreamWindowSize(1 << 20),
		grpc.WithStaticConnWindowSize(4 << 20),
		// A machine that loses power closes no connection, so a stream or a call would wait on it for hours.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: silence / 2, Timeout: silence / 2}),
		// An edge is back within a second of a restart; gRPC's default waits up to two minutes.
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}),
	}
	if h := headersFor(o); len(h.fixed) > 0 {
		dial = append(dial, grpc.WithPerRPCCredentials(h))
	}
	dial = slices.Concat(dial, tenant(o.Tenant).dialOptions(), more, reach(u.Host, o))
	dial = append(dial, grpc.WithChainUnaryInterceptor(resendAfterGoAway)) // It comes last, to see an error before any note is added.
	return grpc.NewClient("passthrough:///"+url.PathEscape(u.Host), dial...)
}

func newClient(conn line, connect func(context.Context) (*Line, error), o Options) *Client {
	if o.Patience == 0 {
		o.Patience = DefaultPatience
	}
	c := &Client{options: o, connect: connect, routes: &routes{clients: map[route]weak.Pointer[Client]{}}}
	c.open, c.close = context.WithCancel(context.Background())
	c.use(conn)
	return c
}

func (c *Client) use(conn line) {
	c.Admission, c.Status, c.Directory = v1.NewAdmissionServiceClient(conn), v1.NewStatusServiceClient(conn), v1.NewDirectoryServiceClient(conn)
	c.Rejections = v1.NewRejectionServiceClient(conn)
	c.conn, c.renewer, c.shared, c.dates = conn, newRenewer(c.Admission), &sharer{edge: c.Admission}, new(dating.Clock)
}

// EdgeID is the id of the client's edge, if a Fleet gave the client or its options named one.
func (c *Client) EdgeID() string { return c.options.Edge }

// Close ends the client's connections, and the calls and streams on them.
func (c *Client) Close() error {
	c.close()
	return c.conn.Close()
}

// headers go with every call.
type headers struct {
	fixed       map[string]string
	latestToken func() string
}

func headersFor(o Options) headers {
	h := map[string]string{}
	if o.Token != "" {
		h["authorization"] = "Bearer " + o.Token
	}
	if o.Edge != "" {
		h[strings.ToLower(api.EdgeHeader)] = o.Edge
	}
	if o.Subscriber.IsValid() {
		h[strings.ToLower(api.SubscriberHeader)] = o.Subscriber.String()
	}
	return headers{h, o.LatestToken}
}

func (h headers) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	leaveOut := ctx.Value(noSubscriber{}) != nil
	if h.latestToken == nil && !leaveOut {
		return h.fixed, nil
	}
	all := maps.Clone(h.fixed)
	if h.latestToken != nil {
		all["authorization"] = "Bearer " + h.latestToken()
	}
	if leaveOut {
		delete(all, strings.ToLower(api.SubscriberHeader))
	}
	return all, nil
}

func (headers) RequireTransportSecurity() bool { return false } // New has checked

// Reserve returns the reservation, a *RejectedError, or a gRPC status error. If MayHaveTakenEffect says so,
// or a rejection has EarlierMayBeLive, the reservation may exist. Repeat the call, or release the id if nobody else uses it.
// After codes.AlreadyExists the id is somebody else's, and must not be released.
func (c *Client) Reserve(ctx context.Context, r *v1.ReserveRequest) (*v1.Reservation, error) {
	return decide(ctx, c, new(attempts), c.dated(c.shared.reserve), r)
}

// Extend returns the reservation with its new expiry, or an error as Reserve does.
func (c *Client) Extend(ctx context.Context, r *v1.ExtendRequest) (*v1.Reservation, error) {
	return decide(ctx, c, new(attempts), c.shared.extend, r)
}

// Release ends a reservation. An unknown id is no error.
func (c *Client) Release(ctx context.Context, id string) error {
	return c.release(ctx, &v1.ReleaseRequest{Id: id})
}

func (c *Client) release(ctx context.Context, r *v1.ReleaseRequest) error {
	var tried attempts
	_, err := retry(ctx, c, func() (*v1.ReleaseResponse, error) { return attempt(ctx, &tried, c.shared.release, r) })
	return tried.failure(err)
}

// Get reads a live reservation. The error has codes.NotFound if the edge knows of none.
func (c *Client) Get(ctx context.Context, id string) (*v1.Reservation, error) {
	return c.getIn(ctx, "", id)
}
