package history

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestFaultsJoinASavedRecord(t *testing.T) {
	saved := Record{Start: time.Unix(1000, 0), Network: Network{Edges: []Edge{{ID: "a", Region: "north"}, {ID: "b"}}}}
	file := filepath.Join(t.TempDir(), "record")
	if err := saved.Save(file); err != nil {
		t.Fatal(err)
	}
	r, err := Load(file)
	if err != nil {
		t.Fatal(err)
	}
	if err := r.ReadFaults(strings.NewReader("\ncrash power region:north 1001 1001.5 1003 1004\r\n")); err != nil {
		t.Fatal(err)
	}
	want := []Fault{{Kind: Crash, Label: "power", Edges: []string{"a"}, Start: time.Second, Began: 1500 * time.Millisecond, Ending: 3 * time.Second, Ended: 4 * time.Second}}
	if !reflect.DeepEqual(r.Faults, want) {
		t.Errorf("got %v, want %v", r.Faults, want)
	}
	for line, cause := range map[string]string{
		"crash power c 1 2 3 4": "unknown target", "boom power a 1 2 3 4": "unknown kind",
		"crash power a 1 3 2 4": "out of order", "crash power a 1 2": "four times",
	} {
		if err := r.ReadFaults(strings.NewReader(line)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %v, want %q", line, err, cause)
		}
	}
}
