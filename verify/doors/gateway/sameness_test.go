package gateway

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	_ "google.golang.org/grpc/health/grpc_health_v1"
	_ "google.golang.org/grpc/reflection/grpc_reflection_v1"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/host/pki"
	"headroom/verify/doors/rig"
)

// These tests make each call both straight to an edge and through a gateway, and want the same outcome.

const (
	admitted = `{"id":"@a","path":"p","kbps":64,"ttl":"3000s","owner":"@","wait":"10s"}`
	ensured  = `{"id":"@e","sequence":"5","path":"p","kbps":64,"ttl":"3000s","owner":"@","wait":"10s"}`
	mixed    = `{"reserve":` + admitted + `},{"get":{"id":"@nope"}},{"extend":{"id":"@a","ttl":"3100s"}},{}`
)

var (
	tooLong = `"` + strings.Repeat("x", api.MaxMessageBytes+100) + `"`
	batches = []string{
		`{"tag":7,"operations":[` + mixed + `]}`, `{"atomic":true,"operations":[` + mixed + `]}`,
		`{"operations":[` + strings.Repeat(`{"get":{"id":"@a"}},`, 999) + `{}]}`, `{"operations":[` + strings.Repeat(`{},`, 2000) + `{}]}`,
	}
	cursors = []string{`{"pageSize":2}`, `{"after":"zz"}`, `{"after":"00000000000000070000000000000001"}`, `{"pageSize":2,"tenant":"isp-b"}`}
)

// samples has requests of each type in JSON, beside the empty one. Each side of each run puts a word of its own for @.
var samples = map[string][]string{
	"Reserve": {
		admitted, strings.Replace(admitted, "64", "65", 1), strings.Replace(admitted, "@a", "@b", 1), strings.Replace(admitted, "@a", `@ 100% ü\"`, 1),
		`{"id":"@c","path":"iptv","kbps":99000,"ttl":"60s","owner":"@"}`, `{"id":"@d","path":"nö 100%","kbps":1,"ttl":"60s"}`, `{"id":` + tooLong + `}`,
	},
	"Ensure": {
		ensured, strings.Replace(ensured, `"5"`, `"4"`, 1), strings.Replace(ensured, "64", "65", 1), strings.Replace(ensured, "@e", "@a", 1),
		`{"id":"@e","sequence":"6","path":"iptv","kbps":99000,"ttl":"3000s","owner":"@"}`,
	},
	"Release":          {`{"id":"@b"}`, `{"id":"@e","sequence":"7"}`, `{"id":"@a","revision":"1"}`},
	"Extend":           {`{"id":"@a","ttl":"3200s"}`, `{"id":"@b","ttl":"3200s"}`, `{"id":"@a","ttl":"-1s"}`},
	"Modify":           {`{"id":"@a","kbps":32}`, `{"id":"@a","kbps":16,"revision":"1"}`, `{"id":"@nope","kbps":1}`},
	"Get":              {`{"id":"@a"}`, `{"id":"@nope"}`, `{"id":"game","tenant":"isp-b"}`, `{"id":"` + strings.Repeat("y", 3000) + `"}`},
	"List":             {`{"owner":"home"}`, `{"pageToken":"?"}`},
	"ListRejections":   {`{"owner":"@"}`},
	"Batch":            batches,
	"ListEvents":       cursors,
	"GetLink":          {`{"id":"core"}`, `{"id":"nope"}`},
	"GetEdge":          {`{"id":"e2"}`, `{"id":"nope"}`},
	"HealthCheck":      {`{"service":"nope"}`},
	"ServerReflection": {`{"listServices":"*"}`, `{"fileContainingSymbol":"nope"}`},
}

func allMethods() (methods []protoreflect.MethodDescriptor) {
	for _, name := range []protoreflect.FullName{"headroom.v1", "grpc.health.v1", "grpc.reflection.v1"} {
		protoregistry.GlobalFiles.RangeFilesByPackage(name, func(file protoreflect.FileDescriptor) bool {
			for s := range file.Services().Len() {
				for m := range file.Services().Get(s).Methods().Len() {
					methods = append(methods, file.Services().Get(s).Methods().Get(m))
				}
			}
			return true
		})
	}
	slices.SortFunc(methods, func(a, b protoreflect.MethodDescriptor) int {
		return strings.Compare(string(a.FullName()), string(b.FullName()))
	})
	return methods
}

var (
	// An edge takes these fields from its clock, or draws them. The rest are each side's word, and its wording of the limit on a message.
	fleeting = regexp.MustCompile(`"(age|at|expiresAt|expiresIn|retryAfter|revision|incarnation|basis)":\s*"[^"]*"|\d{9,}|(?:one|two)\d\d|the message (?:has|is over) .*`)
	// These methods show counters that never stand still, so only their status is compared.
	restless = []protoreflect.Name{"GetCluster", "GetLink", "GetEdge"}
)

// outcomeOf makes a call, and cancels a feed after its first answer.
func outcomeOf(t *testing.T, w way, e errand, word string, requests []string) (string, codes.Code) {
	for _, text := range requests {
		m := dynamicpb.NewMessage(e.method.Input())
		rig.Check(t, protojson.Unmarshal([]byte(strings.ReplaceAll(text, "@", word)), m))
		e.requests = append(e.requests, m)
	}
	ctx, cancel := context.WithTimeout(t.Context(), rig.Hung)
	defer cancel()
	var outcome strings.Builder
	s := status.Convert(w.call(ctx, e, func(m *dynamicpb.Message) {
		if ctx.Err() == nil && !slices.Contains(restless, e.method.Name()) {
			outcome.WriteString(protojson.MarshalOptions{}.Format(m))
		}
		if e.method.IsStreamingServer() && !e.method.IsStreamingClient() {
			cancel()
		}
	}))
	if outcome.WriteString(s.Code().String()); s.Code() != codes.Canceled { // The library words that by what it was doing.
		outcome.WriteString(": " + s.Message())
	}
	return fleeting.ReplaceAllString(outcome.String(), "$1"), s.Code()
}

func TestEveryCallEndsTheSameThroughAGateway(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, withTenant+network)
	admin, err := pki.LoadCredential(filepath.Join(c.Dir, "admin.json"))
	rig.Check(t, err)
	tokens := []string{admin.Token, reserveAs(t, c, "isp-b", "game"), "made-up"}
	direct, through := waysTo(t, c.API("e1")), waysTo(t, c.StartGateway().URL)
	seen := map[codes.Code]int{}
	for seed, w := range direct {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		var steps []func()
		for _, method := range allMethods() {
			if method.IsStreamingClient() && !w.http2 {
				continue
			}
			texts := append([]string{"{}"}, samples[strings.TrimSuffix(string(method.Input().Name()), "Request")]...)
			for _, text := range texts {
				requests := []string{text}
				for method.IsStreamingClient() && random.IntN(2) == 0 {
					requests = append(requests, texts[random.IntN(len(texts))])
				}
				for _, token := range []string{"", tokens[random.IntN(len(tokens))]} {
					if len(text) > api.MaxMessageBytes { // The gateway refuses it before an edge can judge the token.
						token = ""
					}
					steps = append(steps, func() {
						e := errand{method: method, token: token}
						want, code := outcomeOf(t, w, e, fmt.Sprintf("one%02d", seed), requests)
						if got, _ := outcomeOf(t, through[seed], e, fmt.Sprintf("two%02d", seed), requests); got != want {
							t.Errorf("%s of %.100s in %s:\n the edge gives    %.400s\n the gateway gives %.400s", method.Name(), requests, w.name, want, got)
						}
						seen[code]++
					})
				}
			}
		}
		for _, i := range random.Perm(len(steps)) {
			steps[i]()
		}
	}
	if seen[codes.Unknown]+seen[codes.Internal] > 0 {
		t.Errorf("the edge itself has lost the status of some calls: %v", seen)
	}
	for _, code := range []codes.Code{
		codes.OK, codes.Canceled, codes.InvalidArgument, codes.NotFound, codes.AlreadyExists, codes.PermissionDenied, codes.ResourceExhausted,
		codes.FailedPrecondition, codes.OutOfRange, codes.Unimplemented, codes.Unauthenticated,
	} {
		if seen[code] == 0 {
			t.Errorf("no call gave %v", code)
		}
	}
}

// rawOutcome is a response as it is on the wire. Headers are names and values in turn.
func rawOutcome(t *testing.T, web *http.Client, method, url, body string, headers ...string) string {
	r, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	rig.Check(t, err)
	for pair := range slices.Chunk(append(headers, api.EdgeHeader, "e1"), 2) {
		r.Header.Set(pair[0], pair[1])
	}
	answer, err := web.Do(r)
	if err != nil {
		return "no answer"
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	for _, name := range []string{api.EdgeHeader, "Date", "Content-Length", "Trailer"} {
		answer.Header.Del(name)
	}
	return fmt.Sprintf("%d %v %q %v %v", answer.StatusCode, answer.Header, text, answer.Trailer, err)
}

func TestARequestThatNoLibraryWouldMakeEndsTheSameThroughAGateway(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	g := c.StartGateway()
	const framed = "\x00\x00\x00\x00\x03\x0a\x01x"
	types := map[string]string{ // Each has a sound body.
		"application/grpc": framed, "application/grpc-web": framed, "application/connect+proto": framed, "application/proto": framed[5:],
		"application/json": `{"id":"x"}`, "application/json; charset=UTF-8": `{"id":"x"}`, "text/plain": "x", "": "x",
	}
	for _, http2 := range []bool{false, true} {
		web := webClient(t, http2)
		web.Timeout = rig.Hung
		same := func(method, path, body string, headers ...string) {
			want := rawOutcome(t, web, method, c.API("e1")+path, body, headers...)
			if got := rawOutcome(t, web, method, g.URL+path, body, headers...); got != want {
				t.Errorf("%s %s of %q with %.40q, HTTP/2 %t:\n the edge gives    %.400s\n the gateway gives %.400s", method, path, body, headers, http2, want, got)
			}
		}
		for _, method := range []string{"GET", "HEAD", "OPTIONS", "PUT"} {
			for _, path := range []string{"/", "/page.js", "/healthz", "/nope?a=%20", v1.AdmissionService_Get_FullMethodName} {
				same(method, path, "")
			}
		}
		for _, path := range []string{v1.AdmissionService_Get_FullMethodName, v1.AdmissionService_WatchEvents_FullMethodName, "/headroom.v1.AdmissionService/Nope"} {
			for contentType, sound := range types {
				if contentType == "application/grpc" && !http2 { // The gateway must refuse this itself, since it speaks HTTP/2 to the edge.
					rig.Check(t, has(rawOutcome(t, web, "POST", g.URL+path, sound, "Content-Type", contentType), "Grpc-Status:[12]", "HTTP/2"))
					continue
				}
				for _, body := range []string{sound, sound + sound, sound[:len(sound)-1], "\x01" + sound[1:], "\x00\x7f\x00\x00\x00", "\x00\x00\x00\x00\x01\xff"} {
					same("POST", path, body, "Content-Type", contentType)
				}
				for name, value := range map[string]string{
					"Grpc-Encoding": "zstd", "Content-Encoding": "gzip", "Connect-Content-Encoding": "br", "Grpc-Timeout": "soon", "Connect-Timeout-Ms": "soon",
					"Connect-Protocol-Version": "9", "Expect": "100-continue", "Accept-Encoding": "identity",
				} {
					same("POST", path, sound, "Content-Type", contentType, name, value)
				}
			}
		}
	}
}

func TestAWatchEndsAtItsDeadlineInEveryProtocol(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	watch := v1.File_headroom_v1_admission_proto.Services().Get(0).Methods().ByName("WatchEvents")
	for _, url := range []string{c.API("e1"), c.StartGateway().URL} {
		for _, w := range waysTo(t, url) {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			err := w.call(ctx, errand{method: watch, requests: []*dynamicpb.Message{dynamicpb.NewMessage(watch.Input())}}, func(*dynamicpb.Message) {})
			if cancel(); status.Code(err) != codes.DeadlineExceeded {
				t.Errorf("%s at %s gave %v", w.name, url, err)
			}
		}
	}
}
