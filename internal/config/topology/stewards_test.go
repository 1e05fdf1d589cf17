package topology

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"
)

const withStewards = `max_ttl: 4h
wait: 200ms
stewards:
  - {id: steward-1, region: north, peer: "10.0.0.2:7100", api: "10.0.0.2:7101"}
links: [{id: l, capacity: 1Gbps}]
edges: [{id: e, region: south, paths: {p: [l]}}]
`

func TestStewardMachinesAndWaitAreReadAndWritten(t *testing.T) {
	read, err := Parse("t", []byte(withStewards))
	if err != nil || read.Wait != 200*time.Millisecond || read.Node(1).Peer != "10.0.0.2:7100" {
		t.Fatalf("got %+v, %v", read, err)
	}
	var written bytes.Buffer
	if err := read.Write(&written); err != nil {
		t.Fatal(err)
	}
	if again, err := Parse("t", written.Bytes()); err != nil || !reflect.DeepEqual(again, read) {
		t.Errorf("%v, from:\n%s", err, &written)
	}
	for _, c := range [][3]string{
		{"200ms", "11s", "not between 0s and 10s"},
		{"200ms", "200", "not a duration"},
		{"id: steward-1", "id: E", "repeated"},
		{"region: north", "paths: {p: [l]}", "paths"},
		{"region: north,", "", "this steward machine has no region"},
	} {
		if _, err := Parse("t", []byte(strings.Replace(withStewards, c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %q: %v", c[1], err)
		}
	}
}
