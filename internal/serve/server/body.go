package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
	"os"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"headroom/api/reason"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/message"
	"headroom/internal/serve/rpc"
)

// This file holds a request's body to a known type and a limited size, before Connect reads it.

// A web page can send none of these content types to another origin without first asking leave, which
// this server never gives.
var (
	grpcTypes    = []string{"application/grpc", "application/grpc+proto", "application/grpc+json"}
	grpcWebTypes = []string{"application/grpc-web", "application/grpc-web+proto", "application/grpc-web+json"}
	unaryTypes   = slices.Concat([]string{jsonType, "application/proto"}, grpcTypes, grpcWebTypes)
	streamTypes  = slices.Concat([]string{"application/connect+json", "application/connect+proto"}, grpcTypes, grpcWebTypes)
)

// Only HTTP/2 gets gRPC's status to the caller, who would otherwise see a call fail that had taken effect.
var errNeedsHTTP2 = reason.NotSupported.New("gRPC needs HTTP/2, and this call came over HTTP/1; have the proxy in between speak HTTP/2 to the edge")

// acceptType refuses a request whose content type is not among those given. Connect would too, but with
// an empty body. It drops the parameters that Connect does not know, as JSON is UTF-8 whatever they say.
func acceptType(w http.ResponseWriter, r *http.Request, types []string, advice string) bool {
	mediaType, parameters, _ := mime.ParseMediaType(r.Header.Get("Content-Type")) // A bad type is empty.
	if mediaType == jsonType && strings.EqualFold(parameters["charset"], "utf-8") {
		r.Header.Set("Content-Type", jsonTypeUTF8)
	} else {
		r.Header.Set("Content-Type", mediaType)
	}
	switch {
	case !slices.Contains(types, mediaType):
		w.Header().Set("Content-Type", jsonType)
		w.WriteHeader(http.StatusUnsupportedMediaType)
		_, _ = w.Write(message.ErrorJSON(reason.InvalidRequest.New(advice))) // It fails only if the caller has gone.
	case r.ProtoMajor < 2 && slices.Contains(grpcTypes, mediaType):
		// The status goes among the headers, as in any gRPC response that has no message.
		w.Header().Set("Content-Type", mediaType)
		message.SetStatus(w.Header(), errNeedsHTTP2)
	default:
		return true
	}
	return false
}

// limitBody refuses a body that is said to be too large, and cuts off one that turns out so. Connect
// would read either to its end, to tell the caller its size.
func limitBody(w http.ResponseWriter, r *http.Request, maxBytes int) bool {
	const prefixBytes = 5 // These come before a message in gRPC.
	limit := int64(maxBytes + prefixBytes)
	if r.ContentLength > limit {
		refuse(w, r, reason.TooLarge.Errorf("the message has %d bytes; the limit is %d", r.ContentLength, maxBytes))
		return false
	}
	r.Body = http.MaxBytesReader(w, r.Body, limit)
	return true
}

// countedBody counts a request's body, which Connect keeps until it is whole. A body that gives its length
// is counted beforehand, so that refusing it costs nothing.
type countedBody struct {
	io.ReadCloser
	held          intake.Holding
	read, counted int
	err           error
}

// bodyWeight is the memory that a byte of a body can take. Connect's buffer doubles as it grows, and leaves the
// smaller ones behind as garbage.
const bodyWeight = 4

var errLateBody = message.ConnectError(reason.TimedOut.New("the request did not arrive in time"))

func (b *countedBody) count(total int) {
	if total > b.counted {
		b.held.Add(bodyWeight * (total - b.counted))
		b.counted, b.err = total, message.ConnectError(b.held.Check())
	}
}

func (b *countedBody) Read(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	n, err := b.ReadCloser.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = errLateBody
	}
	b.read += n
	b.count(b.read)
	return n, cmp.Or(b.err, err)
}

type bodyKey struct{}

// followUnpacking lets countUnpacked find the body of a request that may be compressed.
func (b *countedBody) followUnpacking(r *http.Request) *http.Request {
	if r.Header["Content-Encoding"] == nil && r.Header["Grpc-Encoding"] == nil {
		return r
	}
	return r.WithContext(context.WithValue(r.Context(), bodyKey{}, b))
}

// countUnpacked counts a compressed request at the size that it has turned out to have.
func countUnpacked(ctx context.Context, request any) error {
	b, compressed := ctx.Value(bodyKey{}).(*countedBody)
	if !compressed {
		return nil
	}
	if text, ok := request.(*rpc.Encoded); ok {
		b.count(len(*text))
	} else {
		b.count(proto.Size(request.(proto.Message)))
	}
	return b.err
}
