package record

import (
	"testing"

	"headroom/internal/core/call"
)

func TestARequestWithoutAClassIsReadInTheLast(t *testing.T) {
	for class, altered := range map[string]bool{"tv": false, "call": true} {
		r := &Record{Requests: []Request{{Rate: 5}}}
		r.Network.Classes = []string{"call", "tv"}
		r.NoteRead(0, 0, 0, &call.Answer{Outcome: call.OK, Reservation: call.Reservation{Rate: 5, Class: class}})
		if r.Reads[0].Altered != altered {
			t.Errorf("read in class %s, it counts as altered: %v", class, r.Reads[0].Altered)
		}
	}
}
