package gateway

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	"headroom/internal/serve/message"
	"headroom/internal/serve/uplink"
)

// This file reads and writes a call's status, in each of the API's protocols.

const (
	grpcType = "application/grpc"
	// prefixBytes come before each message of gRPC, and of Connect's streams: its flags and its length.
	prefixBytes = 5
)

var codecs = connect.WithHandlerOptions(
	connect.WithCodec(message.JSON("json")), connect.WithCodec(message.JSON("json; charset=utf-8")), connect.WithCompressMinBytes(math.MaxInt))

func isGRPC(contentType string) bool {
	rest, found := strings.CutPrefix(contentType, grpcType)
	return found && !strings.HasPrefix(rest, "-web")
}

// showsStatus is false for gRPC-Web and Connect's streams, which have theirs within their last message, and for any stream that has not ended.
func showsStatus(response uplink.Response) bool {
	contentType := response.Head.Get("content-type")
	return response.Trailers.Get("grpc-status") != "" || contentType == "application/proto" || strings.HasPrefix(contentType, "application/json")
}

// statusOf returns the error that a node has answered, as far as the response shows one.
func statusOf(response uplink.Response) error {
	if code := cmp.Or(response.Trailers.Get("grpc-status"), response.Head.Get("grpc-status")); code != "" {
		number, err := strconv.ParseUint(code, 10, 32)
		if err != nil {
			number = uint64(codes.Unknown)
		}
		text, _ := url.PathUnescape(cmp.Or(response.Trailers.Get("grpc-message"), response.Head.Get("grpc-message")))
		return status.Error(codes.Code(number), text)
	}
	if response.Head.Get(":status") == "200" {
		return nil
	}
	var f connectFailure
	_ = json.Unmarshal(response.Body, &f) // Any other body leaves the code unknown.
	return status.Error(cmp.Or(codes.Code(f.Code), codes.Unknown), f.Message)
}

// connectFailure is an error in Connect's JSON.
type connectFailure struct {
	Code    connect.Code
	Message string
}

// refusalIn returns the error that a part of a stream has in its trailers, or in place of its first message.
func refusalIn(part uplink.Response) error {
	const endFlag = 2
	if n := nextMessageBytes(part.Body); n > 0 && n <= len(part.Body) && part.Body[0] == endFlag {
		var end struct{ Error connectFailure }
		_ = json.Unmarshal(part.Body[prefixBytes:n], &end) // The caller will find the fault.
		return status.Error(codes.Code(end.Error.Code), end.Error.Message)
	}
	if part.Trailers != nil {
		return statusOf(part)
	}
	return nil
}

// connectError converts a gRPC status, or nil. The two protocols number their codes alike.
func connectError(err error) error {
	if err == nil {
		return nil
	}
	s := status.Convert(err)
	return connect.NewError(connect.Code(s.Code()), errors.New(s.Message()))
}

// writeError ends a response, which for a stream may have begun.
func writeError(w http.ResponseWriter, r *http.Request, err error) {
	header, contentType := w.Header(), r.Header.Get("Content-Type")
	if s := status.Convert(err); isGRPC(contentType) && r.ProtoMajor == 1 { // That server sends no trailers. No refusal of check's needs escaping.
		header["Content-Type"], header["Grpc-Status"], header["Grpc-Message"] = []string{grpcType}, []string{strconv.Itoa(int(s.Code()))}, []string{s.Message()}
		return
	}
	message.WriteError(w, r, connectError(err))
	code, text := header.Get("Grpc-Status"), header.Get("Grpc-Message")
	if begun := header.Get(api.EdgeHeader) != ""; begun && code != "" && !isGRPC(contentType) { // For gRPC-Web the library has put them among the headers, which have gone.
		const trailersFlag = 0x80
		trailers := "grpc-status: " + code + "\r\ngrpc-message: " + text + "\r\n"
		_, _ = w.Write(append(binary.BigEndian.AppendUint32([]byte{trailersFlag}, uint32(len(trailers))), trailers...))
	}
}
