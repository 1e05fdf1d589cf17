package traffic

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	pb "headroom/api/headroomv1"
)

// Access says how to reach the edges.
type Access struct {
	URLs     map[string]string // by edge or standby
	TLS      *tls.Config       // nil on loopback
	Token    string            // where there are tenants, one that sees them all
	Tokens   map[string]string // by tenant
	Gateways map[string]string // URLs by name; none, or the two of Gateways
	Rx       map[string]string // by gateway: where it serves Diameter, if it does
}

// headers go with every call on a connection.
type headers map[string]string

func (h headers) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return h, nil
}

func (headers) RequireTransportSecurity() bool { return false }

func withToken(token string) headers {
	if token == "" {
		return headers{}
	}
	return headers{"authorization": "Bearer " + token}
}

// transport sends one operation. An error means that no result came back.
type transport func(*conn, context.Context, *pb.Operation) (*pb.Result, error)

// conn reaches one edge in each way that the API offers. None of them retries.
type conn struct {
	edge, url string
	headers   headers
	grpc      *grpc.ClientConn
	http      *http.Client
	admission pb.AdmissionServiceClient
	status    pb.StatusServiceClient
	queue     chan streamed
	line      *line
	original  bool   // it reaches the original of an edge that has been cloned
	tenant    string // whose ids its calls name
	gateway   string // the one that it goes through, if any
	other     *conn  // the same through the other gateway
	half      string // the node that it reaches, if its edge is a pair
	twin      *conn  // the same to the other half
	pair      *pair
	failed    atomic.Int64 // when a call last went unanswered, on the record's clock
}

func dial(edge, to string, secure *tls.Config, with headers) (*conn, error) {
	address, err := url.Parse(to)
	if err != nil {
		return nil, err
	}
	// Reconnecting at once keeps the client's back-off out of the edge's time to recover.
	const redial = 20 * time.Millisecond
	line := &line{address: address.Host}
	options := []grpc.DialOption{grpc.WithContextDialer(line.dial), grpc.WithPerRPCCredentials(with), grpc.WithConnectParams(grpc.ConnectParams{
		Backoff: backoff.Config{BaseDelay: redial, Multiplier: 1, MaxDelay: redial}, MinConnectTimeout: time.Second,
	})}
	if secure == nil {
		options = append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))
	} else {
		options = append(options, grpc.WithTransportCredentials(credentials.NewTLS(secure)))
	}
	client, err := grpc.NewClient("passthrough:///"+address.Host, options...)
	if err != nil {
		return nil, err
	}
	client.Connect()
	return &conn{
		edge: edge, url: to, headers: with, grpc: client, line: line,
		http: &http.Client{Transport: &http.Transport{
			TLSClientConfig: secure.Clone(), MaxIdleConnsPerHost: 64, MaxConnsPerHost: 256,
			DialContext: func(ctx context.Context, _, host string) (net.Conn, error) { return line.dial(ctx, host) },
		}},
		admission: pb.NewAdmissionServiceClient(client), status: pb.NewStatusServiceClient(client),
		queue: make(chan streamed, 1024),
	}, nil
}

func (c *conn) up() bool {
	state := c.grpc.GetState()
	if state == connectivity.Idle {
		c.grpc.Connect()
	}
	return state == connectivity.Ready
}

func (c *conn) close() error {
	c.http.CloseIdleConnections()
	return c.grpc.Close()
}

func (c *conn) unary(ctx context.Context, op *pb.Operation) (*pb.Result, error) {
	switch call := op.GetCall().(type) {
	case *pb.Operation_Reserve:
		return decided(c.admission.Reserve(ctx, call.Reserve))
	case *pb.Operation_Hint:
		reply, err := c.admission.Hint(ctx, call.Hint)
		return &pb.Result{Result: &pb.Result_Hinted{Hinted: reply}}, err
	case *pb.Operation_Ensure:
		return c.ensure(ctx, call.Ensure)
	case *pb.Operation_Extend:
		return decided(c.admission.Extend(ctx, call.Extend))
	case *pb.Operation_Modify:
		return decided(c.admission.Modify(ctx, call.Modify))
	case *pb.Operation_Release:
		reply, err := c.admission.Release(ctx, call.Release)
		return &pb.Result{Result: &pb.Result_Released{Released: reply}}, err
	default:
		reply, err := c.admission.Get(ctx, op.GetGet())
		return &pb.Result{Result: &pb.Result_Reservation{Reservation: reply.GetReservation()}}, err
	}
}

type decision interface {
	GetAdmitted() *pb.Reservation
	GetRejected() *pb.Rejection
}

func decided(d decision, err error) (*pb.Result, error) {
	if d.GetRejected() != nil {
		return &pb.Result{Result: &pb.Result_Rejected{Rejected: d.GetRejected()}}, err
	}
	return &pb.Result{Result: &pb.Result_Admitted{Admitted: d.GetAdmitted()}}, err
}

// overJSON sends a Batch of one as JSON over HTTP.
func (c *conn) overJSON(ctx context.Context, op *pb.Operation) (*pb.Result, error) {
	body, err := protojson.Marshal(&pb.BatchRequest{Operations: []*pb.Operation{op}})
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+pb.AdmissionService_Batch_FullMethodName, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	for name, value := range c.headers {
		request.Header.Set(name, value)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		var failure struct{ Code, Message string }
		var code codes.Code
		if json.Unmarshal(body, &failure) != nil || code.UnmarshalJSON(bytes.ToUpper(fmt.Appendf(nil, "%q", failure.Code))) != nil {
			code = codes.Unknown
		}
		return nil, status.Error(code, failure.Message)
	}
	var batch pb.BatchResponse
	if err := protojson.Unmarshal(body, &batch); err != nil {
		return nil, err
	}
	if len(batch.GetResults()) != 1 {
		return nil, fmt.Errorf("%d results for one operation", len(batch.GetResults()))
	}
	return batch.GetResults()[0], nil
}
