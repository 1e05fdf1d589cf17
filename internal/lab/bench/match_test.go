package bench

import (
	"io"
	"strings"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
)

func TestAClusterWithOtherLinksIsRefusedBeforeAnyReserve(t *testing.T) {
	core := &v1.Share{Link: "core"}
	for want, fake := range map[string]*broker{
		"": {capacity: capacity, shares: []*v1.Share{core, {Link: "left"}}},
		"link core has 116Mbps in the cluster and 100Mbps in the workload": {capacity: 116_000, shares: []*v1.Share{core}},
		"path tv crosses link core, which this edge does not share":        {capacity: capacity, shares: []*v1.Share{{Link: "metro"}}},
		"shares link metro in the cluster, but not in the workload":        {capacity: capacity, shares: []*v1.Share{core, {Link: "metro", QuotaKbps: 1}}},
	} {
		fake.free, fake.live, fake.seen = capacity, map[string]*v1.Reservation{}, map[string]bool{}
		b, err := New(t.Context(), Config{
			Workload: handOver(t), Addresses: map[string]string{"a": fake.serve(t, "a"), "b": fake.serve(t, "b")},
			Transport: Stream, CheckLinks: true, ReadyWait: time.Minute, Progress: io.Discard,
		})
		if err != nil {
			t.Fatal(err)
		}
		err = b.Place(t.Context())
		b.Close()
		fake.mu.Lock()
		if want == "" && err != nil || want != "" && (err == nil || !strings.Contains(err.Error(), want) || len(fake.seen) > 0) {
			t.Errorf("got %v after %d reserves, want %q", err, len(fake.seen), want)
		}
		fake.mu.Unlock()
	}
}
