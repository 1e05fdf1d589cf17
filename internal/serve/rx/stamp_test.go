package rx

import (
	"strings"
	"testing"
	"time"
)

func TestAStampKeepsItsRequestAndTTLBesideAnyMedia(t *testing.T) {
	for _, ttl := range []time.Duration{0, time.Second, time.Minute, time.Hour, 19 * 24 * time.Hour} {
		for length := 1; length < longestText-shortestStamp; length++ {
			group := stampPrefix + " " + strings.Repeat("1", length)
			written := terms{{Group: group}, {Group: group}}.stamped(stamp{latest: 77, applied: []digest{1, 2}, ttl: ttl})
			if got := written.stamp(); got.ttl != ttl || got.latest != 77 || len(got.tag) != tagLength || max(len(written[up].Group), len(written[down].Group)) > longestText {
				t.Fatalf("with a ttl of %v, %v reads as %+v", ttl, written, got)
			}
		}
	}
}
