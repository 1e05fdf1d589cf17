package clients

import (
	"bytes"
	"encoding/base64"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/client"
	"headroom/verify/doors/rig"
)

func TestTheManualListsJustTheReasonsThatThereAre(t *testing.T) {
	page, err := os.ReadFile("../../../docs/reference/errors.md")
	rig.Check(t, err)
	var listed, all []string
	for _, row := range regexp.MustCompile("(?m)^\\| `([A-Z_]+)` \\| `([a-z_]+)` \\|").FindAllStringSubmatch(string(page), -1) {
		listed = append(listed, row[1]+" "+row[2])
	}
	for _, r := range reason.All() {
		all = append(all, r.String()+" "+connect.Code(r.Code()).String())
	}
	if slices.Sort(listed); !slices.Equal(listed, slices.Sorted(slices.Values(all))) {
		t.Errorf("the manual has\n%q, and the code\n%q", listed, all)
	}
}

// send makes a request over HTTP/1.1 or HTTP/2, and returns the whole response.
func send(t *testing.T, http2 bool, verb, url, body string, header ...string) (*http.Response, []byte) {
	t.Helper()
	transport := &http.Transport{Protocols: new(http.Protocols)}
	defer transport.CloseIdleConnections()
	transport.Protocols.SetUnencryptedHTTP2(http2)
	transport.Protocols.SetHTTP1(!http2)
	request, err := http.NewRequestWithContext(t.Context(), verb, url, strings.NewReader(body))
	rig.Check(t, err)
	for field := range slices.Chunk(header, 2) {
		request.Header.Set(field[0], field[1])
	}
	response, err := transport.RoundTrip(request)
	rig.Check(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	rig.Check(t, err)
	return response, text
}

// detailIn returns the encoded details of a response, wherever its protocol has them.
func detailIn(response *http.Response, body []byte) []byte {
	const field = "Grpc-Status-Details-Bin"
	encoded := response.Header.Get(field) + response.Trailer.Get(field)
	if found := regexp.MustCompile(`(?i)(?:"value": ?"|` + field + `: )([\w+/]+)`).FindSubmatch(body); found != nil {
		encoded = string(found[1])
	}
	detail, _ := base64.RawStdEncoding.DecodeString(encoded)
	return detail
}

func TestEveryErrorHasAReason(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	edge, gateway := c.API("north"), c.StartGateway().URL
	const admission, plain, grpc, web, stream = "/headroom.v1.AdmissionService/", "application/json", "application/grpc", "application/grpc-web", "application/connect+json"
	framed := func(m string) string { return "\x00\x00\x00\x00" + string(rune(len(m))) + m }
	type failure struct {
		path, contentType, body string
		header                  []string
		want                    reason.Reason
	}
	north := []string{"Headroom-Edge", "north"}
	with := func(header ...string) []string { return append(header, north...) }
	common := []failure{
		{admission + "Get", plain, `{"id":"a"}`, north, reason.NotLive},
		{admission + "Get", "application/proto", "\x0a\x01a", north, reason.NotLive},
		{admission + "Get", web, framed("\x0a\x01a"), north, reason.NotLive},
		{admission + "Get", plain, `{"id":`, north, reason.InvalidRequest},
		{admission + "Get", web, framed("\xff"), north, reason.InvalidRequest},
		{admission + "Get", "text/plain", `{}`, north, reason.InvalidRequest},
		{admission + "Get", plain, `{}`, with("Content-Encoding", "zstd"), reason.NotSupported},
		{admission + "Get", web, framed(""), with("Grpc-Encoding", "zstd"), reason.NotSupported},
		{admission + "Get", plain, `{}`, with("Connect-Timeout-Ms", "soon"), reason.InvalidRequest},
		{admission + "Get", plain, `{}`, with("Origin", "https://elsewhere.example"), reason.NotAllowed},
		{admission + "Get", plain, `{}`, with("Headroom-Subscriber", "nobody"), reason.InvalidRequest},
		{admission + "Borrow", plain, `{}`, north, reason.NotSupported},
		{admission + "WatchEvents", stream, framed(`{"after":"yesterday"}`), north, reason.InvalidRequest},
		{admission + "WatchEvents", stream, framed(`{`), north, reason.InvalidRequest},
		{admission + "WatchEvents", stream, framed(`{}`), with("Connect-Content-Encoding", "zstd"), reason.NotSupported},
		{"/headroom.v1.StatusService/GetLink", plain, `{"id":"none"}`, nil, reason.UnknownName},
		{"/headroom.v1.AdminService/GetPlan", plain, `{}`, nil, reason.NeedsAdminToken},
	}
	own := map[string][]failure{
		edge: {{admission + "Get", plain, `{}`, []string{"Headroom-Edge", "south"}, reason.WrongEdge}},
		gateway: {
			{admission + "Get", plain, `{}`, nil, reason.NoEdgeNamed},
			{admission + "Get", plain, `{}`, []string{"Headroom-Edge", "east"}, reason.UnknownEdge},
			{admission + "Get", plain, `{}`, []string{"Headroom-Subscriber", "10.9.0.7"}, reason.UnknownSubscriber},
			{admission + "List", plain, `{"owner":`, nil, reason.InvalidRequest},
			{"/alerts", plain, `{`, nil, reason.NeedsAdminToken},
		},
	}
	byVersion := map[bool][]failure{
		false: {{admission + "Get", grpc, framed(""), north, reason.NotSupported}},
		true: {
			{admission + "Get", grpc, framed("\x0a\x01a"), north, reason.NotLive},
			{admission + "Borrow", grpc, framed(""), north, reason.NotSupported},
			{admission + "BatchStream", grpc, "\x00\x7f\x00\x00\x00", north, reason.TooLarge},
			{admission + "BatchStream", stream, framed(`{`), north, reason.InvalidRequest},
			{admission + "Get", plain, strings.Repeat(" ", 300<<10), north, reason.TooLarge},
		},
	}
	for door, own := range own {
		for http2, more := range byVersion {
			for _, f := range slices.Concat(common, own, more) {
				response, body := send(t, http2, http.MethodPost, door+f.path, f.body, append([]string{"Content-Type", f.contentType}, f.header...)...) //nolint:bodyclose // It is closed.
				if !bytes.Contains(detailIn(response, body), []byte(f.want.String()+"\x12\x08"+reason.Domain)) {
					t.Errorf("%s%s as %s with %q over %s has no %s: %q %v %v", door, f.path, f.contentType, f.header, response.Proto, f.want, body, response.Header, response.Trailer)
				}
			}
		}
	}

	for _, door := range []string{edge, gateway} {
		edge := rig.Connect(t, door, client.Options{Edge: "north"})
		_, err := edge.Get(t.Context(), "a")
		if details := status.Convert(err).Details(); len(details) != 1 || details[0].(*errdetails.ErrorInfo).Reason != "NOT_LIVE" {
			t.Errorf("gRPC's own client read the details %v", details)
		}
		get := func(id string) *v1.Operation {
			return &v1.Operation{Call: &v1.Operation_Get{Get: &v1.GetRequest{Id: id}}}
		}
		batch, err := edge.Admission.Batch(t.Context(), &v1.BatchRequest{Atomic: true, Operations: []*v1.Operation{get("a"), get("b")}})
		rig.Check(t, err)
		if r := batch.Results; r[0].GetError().GetReason() != "NOT_LIVE" || reason.Of(client.ResultError(r[1])) != reason.BatchFailed {
			t.Errorf("the batch's results are %v", r)
		}
	}
	response, _ := send(t, false, http.MethodGet, gateway+"/gate?id=a&path=iptv&kbps=200000", "", north...) //nolint:bodyclose // It is closed.
	if got := response.Header.Get("Headroom-Error"); got != "VIEWER_REJECTED" {
		t.Errorf("the gate said %q", got)
	}
}
