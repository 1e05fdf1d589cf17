package bench

import (
	"strings"
	"testing"
	"time"

	"headroom/internal/lab/record"
)

func TestASampleTakesWhatThePageHas(t *testing.T) {
	s, err := parseSample(strings.NewReader(`# HELP headroom_link_kbps Not wanted.
# TYPE headroom_link_kbps gauge
headroom_link_kbps{link="core",state="pool"} 7
# TYPE headroom_steward_leading gauge
headroom_steward_leading{steward="a"} 1
headroom_steward_leading{steward="b"} 0
headroom_steward_leading{steward="c"} 1
# TYPE headroom_sync_seconds histogram
headroom_sync_seconds_bucket{log="edge",le="0.001"} 6
headroom_sync_seconds_bucket{log="edge",le="0.005"} 9
headroom_sync_seconds_bucket{log="edge",le="+Inf"} 10
headroom_sync_seconds_sum{log="edge"} 0.5
headroom_sync_seconds_count{log="edge"} 10
`))
	want := [record.Timings]record.Durations{record.EdgeSync: {Count: 10, Sum: time.Second / 2, Over: [8]uint64{10, 4, 4, 1, 1, 1, 1, 1}}}
	if err != nil || s.Leading != 2 || *s.Timings != want {
		t.Errorf("got %+v, %+v (%v)", s, s.Timings, err)
	}
}
