package topology

import (
	"fmt"
	"strings"
	"testing"
)

// This is expected to fail. A plan travels whole in one message, so the file's limits keep it small enough for that.
func TestKnownIssueAFleetOfOverTenThousandEdgesIsRefused(t *testing.T) {
	parse := func(edges int) error {
		file := []byte("max_ttl: 4h\nlinks:\n  - {id: core, capacity: 1Tbps}\nedges:\n")
		for i := range edges {
			file = fmt.Appendf(file, "  - {id: edge-%d, paths: {out: [core]}}\n", i)
		}
		_, err := Parse("fleet.yaml", file)
		return err
	}
	if err := parse(10_000); err != nil {
		t.Fatal(err)
	}
	err := parse(10_001)
	if err == nil || !strings.Contains(err.Error(), "10000") {
		t.Fatalf("this is no longer a known issue: got %v", err)
	}
	t.Logf("expected to fail: %v", err)
}
