package gateway

import (
	"encoding/binary"
	"math"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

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
	for _, fields := range []uplink.Fields{response.Trailers, response.Head} {
		if fields.Get("grpc-status") != "" {
			return message.ReadStatus(fields.Get)
		}
	}
	if response.Head.Get(":status") == "200" {
		return nil
	}
	return message.ReadErrorJSON(response.Body)
}

// refusalIn returns the error that a part of a stream has in its trailers, or in place of its first message.
func refusalIn(part uplink.Response) error {
	const endFlag = 2
	if n := nextMessageBytes(part.Body); n > 0 && n <= len(part.Body) && part.Body[0] == endFlag {
		return message.ReadEndOfStream(part.Body[prefixBytes:n])
	}
	if part.Trailers != nil {
		return statusOf(part)
	}
	return nil
}

// writeError ends a response, which for a stream may have begun.
func writeError(w http.ResponseWriter, r *http.Request, err error) {
	header, contentType := w.Header(), r.Header.Get("Content-Type")
	if isGRPC(contentType) && r.ProtoMajor == 1 { // That server sends no trailers.
		header.Set("Content-Type", grpcType)
		message.SetStatus(header, err)
		return
	}
	message.WriteError(w, r, err)
	if begun := header.Get(api.EdgeHeader) != ""; begun && header.Get("Grpc-Status") != "" && !isGRPC(contentType) { // For gRPC-Web the library has put them among the headers, which have gone.
		const trailersFlag = 0x80
		var trailers string
		for field := range slices.Chunk(message.AppendStatus(nil, err), 2) {
			trailers += field[0] + ": " + field[1] + "\r\n"
		}
		_, _ = w.Write(append(binary.BigEndian.AppendUint32([]byte{trailersFlag}, uint32(len(trailers))), trailers...))
	}
}
