package cli

import (
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/operator"
)

func TestTheRefoundingFenceIsExplainedOnlyIfItIsListed(t *testing.T) {
	for name, want := range map[string]bool{"refounding": true, "e5cf3d82d33e8191": false} {
		said := statementFor([]frozen{{dead: &v1.EdgeSummary{}}, {running: &v1.GetEdgeResponse{Fences: []*v1.Fence{{Name: name}}}}}, false)
		if strings.Contains(said, "refounding") != want {
			t.Errorf("of the fence %s it says:\n%s", name, said)
		}
	}
}

func TestFenceEndAsksAboutEveryTermThatATailCanChange(t *testing.T) {
	_, word, _ := strings.Cut(statementFor([]frozen{{running: &v1.GetEdgeResponse{}}}, false), "You attest")
	for _, term := range []string{"rate", "expiry", "group", "other links"} {
		if !strings.Contains(word, term) {
			t.Errorf("it asks nothing about the %s:%s", term, word)
		}
	}
}

func TestFenceEndTellsNoReleaseToDropReservations(t *testing.T) {
	for _, choice := range []operator.FenceChoice{{}, {KeepRestored: true}, {Named: []string{"a"}}} {
		chosen, err := chooseFences([]frozen{{running: &v1.GetEdgeResponse{Fences: []*v1.Fence{{Name: "a"}}}}}, choice)
		if err != nil || !chosen[0].order.KeepRestored {
			t.Errorf("%+v gives an order without keep_restored: %v", choice, err)
		}
	}
}

// A draft took that word to end a fence by itself, although a film that only the dead disk knew of still played.
func TestNeverAgainWaivesNoOtherWord(t *testing.T) {
	for _, f := range []frozen{{running: &v1.GetEdgeResponse{}}, {dead: &v1.EdgeSummary{}}} {
		said := statementFor([]frozen{f}, true)
		if !strings.Contains(said, "no traffic flows") || !strings.Contains(said, "will ever start again") {
			t.Errorf("it says:\n%s", said)
		}
	}
}
