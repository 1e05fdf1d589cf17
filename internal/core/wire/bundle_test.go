package wire

import (
	"reflect"
	"slices"
	"testing"
)

func TestABundleComesThroughWholeOrNotAtAll(t *testing.T) {
	sent := &Bundle{Parts: []Message{&Report{Routine: true, Run: 7}, &Hello{Group: Group{Steward: 3}}, &Report{Lines: []ReportLine{{Link: 4, Urgent: true}}}}}
	encoded := Append(nil, sent)
	if got, err := Decode(encoded); err != nil || !reflect.DeepEqual(got, sent) || got.Class() != ClassRebalance {
		t.Fatalf("got %+v, %v", got, err)
	}
	for name, bad := range map[string][]byte{
		"empty":     encoded[:1],
		"cut short": encoded[:len(encoded)-1],
		"nested":    Append(nil, &Bundle{Parts: []Message{sent}}),
		"too many":  Append(nil, &Bundle{Parts: slices.Repeat([]Message{&Hello{}}, MaxParts+1)}),
	} {
		if got, err := Decode(bad); err == nil {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
