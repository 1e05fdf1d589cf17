package message

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	"headroom/api/reason"
)

// This file writes and reads an error in each protocol. All that writes one takes it through reason.Split.

// MaxStatusBytes keeps an error's message, which gRPC sends twice, within clients' limits on headers.
const MaxStatusBytes = 2048

const (
	detailsField = "grpc-status-details-bin"
	infoType     = "google.rpc.ErrorInfo"
)

var errorWriter = connect.NewErrorWriter(connect.WithCodec(JSON("json")), connect.WithCodec(JSON("json; charset=utf-8")))

// WriteError ends a response with an error, in the request's protocol.
func WriteError(w http.ResponseWriter, r *http.Request, err error) {
	_ = errorWriter.Write(unfailing{w}, r, ConnectError(err)) // Only a write could fail.
}

// unfailing hides that the caller has gone, since Connect's ErrorWriter panics if it cannot write the end of a stream.
type unfailing struct{ http.ResponseWriter }

func (w unfailing) Write(b []byte) (int, error) {
	_, _ = w.ResponseWriter.Write(b) // There is nobody left to tell.
	return len(b), nil
}

// ConnectError converts an error, or nil, for the Connect library. The two protocols number their codes alike.
func ConnectError(err error) error {
	if err == nil {
		return nil
	}
	why, text := reason.Split(err)
	if own, ok := errors.AsType[*connect.Error](err); ok {
		if len(own.Details()) > 0 {
			return own
		}
		why, text = ofLibrary(codes.Code(own.Code())), own.Message()
	}
	failure := connect.NewError(connect.Code(why.Code()), errors.New(text))
	if isUnstated(err) {
		return failure
	}
	detail, _ := connect.NewErrorDetail(why.Info()) // Constants can be encoded.
	failure.AddDetail(detail)
	return failure
}

// ofLibrary is the reason of an error that the Connect library has made. Its only limit is on a message's size.
func ofLibrary(code codes.Code) reason.Reason {
	if code == codes.ResourceExhausted {
		return reason.TooLarge
	}
	return reason.Read(code, "", "")
}

// ReasonOf returns the reason of an error that a Connect client has received.
func ReasonOf(failure *connect.Error) reason.Reason {
	var name string
	for _, detail := range failure.Details() {
		if detail.Type() == infoType {
			name = nameIn(detail.Bytes())
		}
	}
	return reason.Read(codes.Code(failure.Code()), name, failure.Message())
}

func nameIn(encoded []byte) string {
	var info errdetails.ErrorInfo
	_ = proto.Unmarshal(encoded, &info) // The error then has its code's general reason.
	return info.Reason
}

// AppendStatus adds the names and values of the fields that end a gRPC call, which has succeeded if err is nil.
func AppendStatus(fields []string, err error) []string {
	if err == nil {
		return append(fields, "grpc-status", "0")
	}
	why, text := reason.Split(err)
	text = strings.ToValidUTF8(text[:min(len(text), MaxStatusBytes)], "?")
	text = strings.Trim(text, " ") // HTTP/2 forbids it at either end of a value.
	fields = append(fields, "grpc-status", strconv.Itoa(int(why.Code())), "grpc-message", escape(text))
	if isUnstated(err) {
		return fields
	}
	return append(fields, detailsField, binaryField(&statuspb.Status{Code: int32(why.Code()), Message: text, Details: details[why]}))
}

// details has those of each reason, ready to send.
var details = func() map[reason.Reason][]*anypb.Any {
	all := map[reason.Reason][]*anypb.Any{}
	for _, r := range reason.All() {
		all[r] = r.Status("").Proto().Details
	}
	return all
}()

// SetStatus puts those fields among the headers, as in any gRPC response that has no message.
func SetStatus(header http.Header, err error) {
	for field := range slices.Chunk(AppendStatus(nil, err), 2) {
		header.Set(field[0], field[1])
	}
}

// ReadStatus is the reverse of AppendStatus.
func ReadStatus(field func(name string) string) error {
	if field("grpc-status") == "0" {
		return nil
	}
	if encoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(field(detailsField), "=")); err == nil && len(encoded) > 0 {
		if s := new(statuspb.Status); proto.Unmarshal(encoded, s) == nil && strconv.Itoa(int(s.Code)) == field("grpc-status") {
			return status.ErrorProto(s)
		}
	}
	code, err := strconv.ParseUint(field("grpc-status"), 10, 32)
	if err != nil {
		code = uint64(codes.Unknown)
	}
	text, _ := url.PathUnescape(field("grpc-message"))
	return reason.Read(codes.Code(code), "", text).New(text)
}

func binaryField(m proto.Message) string {
	encoded, _ := proto.Marshal(m) // Its strings are UTF-8.
	return base64.RawStdEncoding.EncodeToString(encoded)
}

// escape percent-encodes a status message, and no more of it than gRPC demands: Node's client
// leaves escaped punctuation as it is.
func escape(text string) string {
	if !strings.ContainsFunc(text, needsEscape) {
		return text
	}
	var escaped []byte
	for _, b := range []byte(text) {
		if needsEscape(rune(b)) {
			escaped = fmt.Appendf(escaped, "%%%02X", b)
		} else {
			escaped = append(escaped, b)
		}
	}
	return string(escaped)
}

func needsEscape(r rune) bool { return r < ' ' || r > '~' || r == '%' }

// jsonError is an error in Connect's JSON.
type jsonError struct {
	Code    connect.Code `json:"code"`
	Message string       `json:"message,omitempty"`
	Details []jsonDetail `json:"details"`
}

type jsonDetail struct {
	Type  string            `json:"type"`
	Value string            `json:"value"`
	Debug map[string]string `json:"debug"`
}

func newJSONError(why reason.Reason, text string) *jsonError {
	detail := jsonDetail{infoType, binaryField(why.Info()), map[string]string{"reason": why.String(), "domain": reason.Domain}}
	return &jsonError{connect.Code(why.Code()), text, []jsonDetail{detail}}
}

// ErrorJSON returns the body of a plain call's error, for a server that picks the HTTP status itself.
func ErrorJSON(err error) []byte {
	body, _ := json.Marshal(newJSONError(reason.Split(err))) // It has only strings.
	return body
}

// ReadErrorJSON returns the error in a body. One that is not Connect's has the code Unknown.
func ReadErrorJSON(body []byte) error {
	failure := jsonError{Code: connect.CodeUnknown}
	_ = json.Unmarshal(body, &failure) // The code stays unknown.
	return failure.err()
}

// endOfStream is the last message of a Connect stream.
type endOfStream struct {
	Error *jsonError `json:"error"`
}

// ReadEndOfStream returns the error in the last message of a Connect stream, or nil.
func ReadEndOfStream(body []byte) error {
	var end endOfStream
	if _ = json.Unmarshal(body, &end); end.Error == nil { // The caller will find any fault.
		return nil
	}
	return end.Error.err()
}

func (e *jsonError) err() error {
	var name string
	for _, detail := range e.Details {
		if detail.Type == infoType {
			name = detail.Debug["reason"]
		}
	}
	return reason.Read(codes.Code(e.Code), name, e.Message).New(e.Message)
}
