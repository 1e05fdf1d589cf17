package server

import (
	"encoding/base64"
	"encoding/json"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/protobuf/proto"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func sameJSON(t *testing.T, got, want string) {
	t.Helper()
	var g, w any
	if json.Unmarshal([]byte(got), &g) != nil || json.Unmarshal([]byte(want), &w) != nil || !reflect.DeepEqual(g, w) {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestJSONShapes(t *testing.T) {
	f := start(t, Config{})
	const reservation = `{"id":"r1","path":"iptv","links":["core-1"],"kbps":8000,"expiresAt":"2030-05-01T12:00:00Z","unconfirmed":false,
		"class":"","group":"","owner":"","stranded":false,"revision":"0","tenant":""}`
	_, body := f.post("Reserve", goodReserve)
	sameJSON(t, body, `{"admitted":`+reservation+`,"expiresIn":"0s"}`)
	_, body = f.post("Reserve", "\uFEFF"+goodReserve+"\r\n", "Content-Type", "application/json; charset=UTF-8")
	sameJSON(t, body, `{"admitted":`+reservation+`,"expiresIn":"0s"}`)
	_, body = f.post("Release", `{"id":"r1"}`)
	sameJSON(t, body, `{}`)
	_, body = f.post("List", ``)
	sameJSON(t, body, `{"reservations":[],"nextPageToken":"","incomplete":false,"unansweredEdges":[],"eventCursor":""}`)
	_, body = f.post("Batch", `{"operations":[{"reserve":`+goodReserve+`},{},{"release":{"id":"r1"}}]}`)
	sameJSON(t, body, `{"results":[{"admitted":`+reservation+`},
		{"error":{"code":3,"message":"an operation needs one of reserve, ensure, release, extend, modify, hint and get","reason":"INVALID_REQUEST"}},{"released":{}}]}`)

	f.node.answerWith(func(call.Request) call.Answer {
		return call.Answer{Outcome: call.Rejected, Reason: call.QuotaOnItsWay, Link: "core-1", RetryAfter: 20 * time.Millisecond}
	})
	for method, request := range map[string]string{"Reserve": goodReserve, "Extend": `{"id":"r1","ttl":"9s"}`, "Modify": `{"id":"r1","kbps":1}`} {
		code, body := f.post(method, request)
		sameJSON(t, body, `{"rejected":{"reason":"REASON_QUOTA_ON_ITS_WAY","link":"core-1","retryAfter":"0.020s","class":""}}`)
		if code != http.StatusOK {
			t.Errorf("%s: a rejection has status %d", method, code)
		}
	}
}

func TestAnAnswerShowsEveryField(t *testing.T) {
	f := start(t, Config{})
	r := call.Reservation{ID: "a", Path: "p", Links: []string{"x"}, Rate: 5, Expires: unit.TimeOf(expiry) + 1, Class: "c", Group: "g", Owner: "o", Revision: 9, Unconfirmed: true, Stranded: true}
	const shown = `{"id":"a","path":"p","links":["x"],"kbps":5,"expiresAt":"2030-05-01T12:00:00.000000001Z","class":"c","group":"g","owner":"o","unconfirmed":true,"stranded":true,"revision":"9","tenant":""}`
	cursor := call.EventCursor{Stream: 1, Next: 2}
	f.node.answerWith(func(q call.Request) call.Answer {
		if q.Op == call.Reserve {
			return call.Answer{Outcome: call.Rejected, Reason: call.LinkDown, Link: "x", Class: "c"}
		}
		return call.Answer{Outcome: call.OK, Reservation: r, Page: &call.Page{
			Reservations: []call.Reservation{r}, Events: []call.Event{{Sequence: 7, Kind: call.Moved, At: unit.TimeOf(expiry), Reservation: r}}, After: cursor,
		}}
	})
	_, body := f.post("Batch", `{"tag":7,"operations":[{"get":{"id":"a"}},{"modify":{"id":"a"}},{"reserve":`+goodReserve+`}]}`)
	sameJSON(t, body, `{"tag":7,"results":[{"reservation":`+shown+`,"expiresIn":"0s"},{"admitted":`+shown+`},{"rejected":{"reason":"REASON_LINK_DOWN","link":"x","class":"c","retryAfter":"0s"}}]}`)
	_, body = f.post("List", "")
	sameJSON(t, body, `{"reservations":[`+shown+`],"nextPageToken":"","incomplete":false,"unansweredEdges":[],"eventCursor":"`+cursor.String()+`"}`)
	_, body = f.post("ListEvents", "")
	sameJSON(t, body, `{"events":[{"kind":"KIND_MOVED","sequence":"7","note":0,"tenant":"","at":"2030-05-01T12:00:00Z","reservation":`+shown+`}],"gaps":[],"caughtUp":false,"next":"`+cursor.String()+`"}`)
}

func TestRequestsReachTheEdgeAsGiven(t *testing.T) {
	f := start(t, Config{})
	for i, c := range []struct {
		method, body string
		want         call.Request
	}{
		{"Reserve", goodReserve, call.Request{Op: call.Reserve, ID: "r1", Path: "iptv", Rate: 8000, TTL: time.Hour}},
		{"Reserve", `{"id":"é","links":["a","b"],"kbps":"7","ttl":"0.5s"}`, call.Request{Op: call.Reserve, ID: "é", Links: []string{"a", "b"}, Rate: 7, TTL: time.Second / 2}},
		{"Extend", `{"id":"r1","ttl":"60s"}`, call.Request{Op: call.Extend, ID: "r1", TTL: time.Minute}},
		{"Extend", `{"id":"r1","expiresAt":"2030-05-01T14:00:00+02:00"}`, call.Request{Op: call.Extend, ID: "r1", Until: unit.TimeOf(expiry)}},
		{"Extend", `{"id":"r1","ttl":"60s","revision":"9"}`, call.Request{Op: call.Extend, ID: "r1", TTL: time.Minute, Revision: 9}},
		{"Modify", `{"id":"r1","kbps":1,"revision":"9"}`, call.Request{Op: call.Modify, ID: "r1", Rate: 1, Revision: 9}},
		{"Release", `{"id":"r1","revision":"9"}`, call.Request{Op: call.Release, ID: "r1", Revision: 9}},
		{"Reserve", `{"id":"r1","path":"p","kbps":1,"ttl":"1s","revision":"9"}`, call.Request{Op: call.Reserve, ID: "r1", Path: "p", Rate: 1, TTL: time.Second, Revision: 9}},
		{"Modify", `{"id":"r1","path":"call"}`, call.Request{Op: call.Modify, ID: "r1", Path: "call"}},
		{"Reserve", `{"id":"\ud83d\udcfa","path":"iptv","ttl":"1s","class":"tv","group":"g","owner":"o","wait":"0.2s",
			"options":[{"kbps":9},{"path":"alt","group":"h"},{"links":["a"]}]}`, call.Request{
			Op: call.Reserve, ID: "📺", Path: "iptv", TTL: time.Second, Class: "tv", Group: "g", Owner: "o", Wait: time.Second / 5,
			Options: []call.Option{{Rate: 9}, {Path: "alt", Group: "h"}, {Links: []string{"a"}}},
		}},
		{"Modify", `{"id":"r1","group":"g","options":[{"kbps":9}],"wait":"1s"}`, call.Request{Op: call.Modify, ID: "r1", Group: "g", Options: []call.Option{{Rate: 9}}, Wait: time.Second}},
		{"Modify", `{"id":"r1","group":""}`, call.Request{Op: call.Modify, ID: "r1", LeaveGroup: true}},
		{"List", `{"owner":"o"}`, call.Request{Op: call.List, Limit: defaultPageSize, Owner: "o"}},
		{"ListEvents", `{}`, call.Request{Op: call.ListEvents, Limit: defaultPageSize}},
		{"ListEvents", `{"after":"` + call.EventCursor{Stream: 3, Next: 4}.String() + `","pageSize":5}`, call.Request{Op: call.ListEvents, Limit: 5, After: call.EventCursor{Stream: 3, Next: 4}}},
		{"Hint", `{"id":"r1","path":"p","kbps":9,"class":"tv","group":"g","owner":"o"}`, call.Request{Op: call.Hint, ID: "r1", Path: "p", Rate: 9, Class: "tv", Group: "g", Owner: "o"}},
		{"Get", `{"id":"r1"}`, call.Request{Op: call.Get, ID: "r1"}},
		{"List", `{}`, call.Request{Op: call.List, Limit: defaultPageSize}},
		{"List", `{"page_size":5,"pageToken":"` + pageToken(1<<63) + `"}`, call.Request{Op: call.List, Limit: 5, Cursor: 1 << 63}},
	} {
		if code, body := f.post(c.method, c.body); code != http.StatusOK {
			t.Fatalf("%s: %s", c.body, body)
		}
		if got := f.node.await(i + 1)[i]; !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s became %+v", c.body, got)
		}
	}
}

func TestBadRequestsNameTheirCause(t *testing.T) {
	f := start(t, Config{})
	for _, c := range []struct{ method, body, code, cause string }{
		{"Modify", `{"id":"r1","kpbs":9}`, "invalid_argument", "kpbs"},
		{"Modify", `{"id":"r1","kbps":0,"path":"call"}`, "invalid_argument", "kbps must be above zero"},
		{"Reserve", `{"id":"r1","kbps":-5}`, "invalid_argument", "kbps"},
		{"Reserve", `{"id":"r1","kbps":1.5}`, "invalid_argument", "kbps"},
		{"Reserve", `{"id":"r1","kbps":4294967296}`, "invalid_argument", "kbps"},
		{"Reserve", `{"id":"r1","id":"r2"}`, "invalid_argument", "duplicate"},
		{"Reserve", `{"id":"r1","ttl":"1h"}`, "invalid_argument", "3600s"},
		{"Reserve", `{"id":"r1","ttl":3600}`, "invalid_argument", "3600s"},
		{"Reserve", `{"id":"r1","kbps":1,"path":"iptv"}`, "invalid_argument", "ttl is missing"},
		{"Reserve", `{"id":"r1"`, "invalid_argument", "EOF"},
		{"Reserve", `{"ttl":"1s","links":[` + strings.Repeat(`"a",`, 64) + `"a"]}`, "invalid_argument", "the limit is 64"},
		{"Release", `{"id":"` + strings.Repeat("x", 129) + `"}`, "invalid_argument", "the limit is 128"},
		{"Release", `{"id":"` + strings.Repeat("x", 300_000) + `"}`, "resource_exhausted", "262144"},
		{"Extend", `{"id":"r1"}`, "invalid_argument", "either ttl or expiresAt"},
		{"Extend", `{"id":"r1","ttl":"0s"}`, "invalid_argument", "above zero"},
		{"Extend", `{"id":"r1","expiresAt":"9999-01-01T00:00:00Z"}`, "invalid_argument", "2262"},
		{"List", `{"pageSize":1001}`, "invalid_argument", "the limit is 1000"},
		{"List", `{"pageToken":"?"}`, "invalid_argument", "pageToken"},
		{"Batch", `{"operations":[` + strings.Repeat("{},", 1000) + `{}]}`, "invalid_argument", "the limit is 1000"},
		{"Reserve", `{"id":"r1","ttl":"1s","wait":"200ms"}`, "invalid_argument", "0.2s"},
		{"Reserve", `{"id":"r1","ttl":"1s","wait":"11s"}`, "invalid_argument", "10s"},
		{"Modify", `{"id":"r1","wait":"-1s"}`, "invalid_argument", "from zero"},
		{"Reserve", `{"id":"r1","ttl":"1s","options":[` + strings.Repeat("{},", 8) + `{}]}`, "invalid_argument", "the limit is 8"},
		{"Modify", `{"id":"r1","options":[{"group":"` + strings.Repeat("x", 129) + `"}]}`, "invalid_argument", "group is 129 bytes"},
		{"List", `{"owner":"` + strings.Repeat("x", 129) + `"}`, "invalid_argument", "owner is 129 bytes"},
		{"ListEvents", `{"after":"yesterday"}`, "invalid_argument", "not a cursor"},
		{"WatchEvents", `{}`, "invalid_argument", "call ListEvents"},
		{"BatchStream", `{}`, "unimplemented", "call Batch"},
	} {
		_, body := f.post(c.method, c.body)
		if !strings.Contains(body, `"`+c.code+`"`) || !strings.Contains(body, c.cause) {
			t.Errorf("%s %.60s: got %s, want %s naming %q", c.method, c.body, body, c.code, c.cause)
		}
	}
	if seen := f.node.await(0); len(seen) > 0 {
		t.Errorf("the edge was given %+v", seen)
	}
}

func TestOutcomesBecomeCodes(t *testing.T) {
	f := start(t, Config{})
	for outcome, want := range map[call.Outcome][2]string{
		call.Invalid: {"invalid_argument", "INVALID_REQUEST"}, call.Exists: {"already_exists", "ID_IN_USE"}, call.Ended: {"failed_precondition", "ID_ENDED"},
		call.Frozen: {"failed_precondition", "LINK_LEFT"}, call.NotFound: {"not_found", "NOT_LIVE"}, call.MaybeLost: {"data_loss", "MAYBE_LOST"},
		call.Unavailable: {"unavailable", "UNAVAILABLE"}, call.Overloaded: {"resource_exhausted", "OVERLOADED"}, call.OutOfRange: {"out_of_range", "EVENTS_GONE"},
	} {
		f.node.answerWith(func(call.Request) call.Answer { return call.Answer{Outcome: outcome, Cause: "why"} })
		_, body := f.post("Get", `{"id":"r1"}`)
		info, _ := proto.Marshal(&errdetails.ErrorInfo{Reason: want[1], Domain: "headroom"})
		sameJSON(t, body, `{"code":"`+want[0]+`","message":"why","details":[{"type":"google.rpc.ErrorInfo","value":"`+base64.RawStdEncoding.EncodeToString(info)+
			`","debug":{"reason":"`+want[1]+`","domain":"headroom"}}]}`)
	}
}
