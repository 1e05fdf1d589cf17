package message

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// The padding makes any text a long one.
func FuzzALongBatchReadsLikeAShortOne(f *testing.F) {
	const list = `[{"get":{"id":"a]"}}, {"reserve":{"id":"b","ttl":"1s"}} ]`
	for _, seed := range []string{
		`{"operations":` + list + `}`, "\uFEFF" + `{"tag":1, "operations" : ` + list + `,"atomic":true}`, `{"oper\u0061tions":` + list + `}`,
		`{"operations":` + list + `,"operations":[]}`, `{"operations":` + list + `,"atomc":true}`, `{"operations":` + list + `}{}`,
		`{"operations":[{},]}`, `{"operations":[{} {}]}`, `{"operations":[null]}`, `{"operations":null}`, `{"operations":[{}`, `{"operations":[{}}`,
		`{"operations":[{"get":{"di":"a"}}]}`, `{"operations":[{"get":{"id":"` + "\xff" + `"}}]}`, `[]`, `{}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		text = slices.Concat(text, bytes.Repeat([]byte(" "), shortBytes))
		want := new(v1.BatchRequest)
		wantErr := JSON("").Unmarshal(text, want)
		pauses := 0
		got, err := NewArena().ReadJSONBatch(text, func() { pauses++ }, new(sync.Mutex))
		if (err == nil) != (wantErr == nil) || err == nil && (!proto.Equal(got, want) || pauses < len(want.Operations)) {
			t.Errorf("got %v and %v after %d pauses; want %v and %v", got, err, pauses, want, wantErr)
		}
	})
}

func TestABinaryBatchWithTooMuchInItIsRefusedUndecoded(t *testing.T) {
	batchOf := func(operations, options int) []byte {
		r := &v1.ReserveRequest{Ttl: durationpb.New(1), Wait: durationpb.New(1), Options: slices.Repeat([]*v1.Option{{}}, options)}
		b, _ := proto.Marshal(&v1.BatchRequest{Operations: slices.Repeat([]*v1.Operation{{Call: &v1.Operation_Reserve{Reserve: r}}}, operations)})
		return b
	}
	if err := CheckWire(batchOf(api.MaxBatch, call.MaxOptions), new(v1.BatchRequest)); err != nil {
		t.Errorf("the fullest valid batch gives %v", err)
	}
	for _, shape := range [][2]int{{1, 100_000}, {api.MaxBatch, 100}, {20_000, 0}} {
		if CheckWire(batchOf(shape[0], shape[1]), new(v1.BatchRequest)) == nil {
			t.Errorf("%d operations of %d options pass", shape[0], shape[1])
		}
	}
}
