package migrate

import (
	"reflect"
	"testing"

	"headroom/internal/core/disk"
	"headroom/internal/core/trail"
)

func TestACloseThatOnlyTheBootMarkHasIsConverted(t *testing.T) {
	whole := []disk.Frame{{Base: true, Trim: true, Data: []byte("start")}, {Data: []byte("close")}}
	saved := whole[:1]
	marks := map[disk.LogID][]byte{edgeLog: le.AppendUint64([]byte{byte(trail.Matches)}, digestOf(whole))}
	if got := withUnsynced(saved, marks); !reflect.DeepEqual(got, saved) {
		t.Errorf("without the frame, the log becomes %v", got)
	}
	marks[disk.LogID{Kind: unsyncedKind, N: 1}] = append(le.AppendUint64(nil, digestOf(saved)), "\x00close"...)
	for _, frames := range [][]disk.Frame{saved, whole} {
		if got := withUnsynced(frames, marks); !reflect.DeepEqual(got, whole) {
			t.Errorf("%v becomes %v", frames, got)
		}
	}
}
