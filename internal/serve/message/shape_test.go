package message

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

func repeated(n int, item string) string { return "[" + strings.Repeat(item+",", n-1) + item + "]" }

func TestAMessageWithTooMuchInItIsRefusedUndecoded(t *testing.T) {
	for text, m := range map[string]proto.Message{
		`{"options":` + repeated(80_000, "{}") + "}":    new(v1.ReserveRequest),
		`{"links":` + repeated(80_000, `""`) + "}":      new(v1.ModifyRequest),
		`{"operations":` + repeated(80_000, "{}") + "}": new(v1.BatchRequest),
	} {
		if err := JSON("").Unmarshal([]byte(text), m); err == nil || proto.Size(m) > 0 {
			t.Errorf("%.20s gives %v, with %d bytes decoded", text, err, proto.Size(m))
		}
	}
}

func TestTheFullestValidMessagesAreDecoded(t *testing.T) {
	links, syntax := repeated(call.MaxLinks, `"l"`), `\"`+strings.Repeat("{,", 60)
	option := fmt.Sprintf(`{"links":%s,"kbps":1,"group":"%s"}`, links, syntax)
	for text, m := range map[string]proto.Message{
		fmt.Sprintf(`{"id":"%s","links":%s,"options":%s}`, syntax, links, repeated(call.MaxOptions, option)):           new(v1.ReserveRequest),
		`{"operations":` + repeated(api.MaxBatch, `{"reserve":{"options":`+repeated(call.MaxOptions, "{}")+"}}") + "}": new(v1.BatchRequest),
	} {
		if err := JSON("").Unmarshal([]byte(text), m); err != nil {
			t.Errorf("%.20s gives %v", text, err)
		}
	}
}
