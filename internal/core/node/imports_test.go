package node

import (
	"os/exec"
	"strings"
	"testing"
)

// The simulator can replay a seed only while the protocol has no way to the outside but env.Env.
func TestProtocolIsPure(t *testing.T) {
	forbidden := map[string]string{
		"net":         "messages go through env.Env",
		"os":          "disks are reached through env.Env",
		"sync":        "a node is single-threaded",
		"crypto/rand": "randomness comes from Config.Rand",
		"math/rand":   "randomness comes from Config.Rand",
		"log/slog":    "events go through env.Env",
	}
	out, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "headroom/internal/core/...").Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("go list: %v", err)
	}
	for line := range strings.Lines(string(out)) {
		fields := strings.Fields(line)
		for _, imported := range fields[1:] {
			layoutCache := fields[0] == "headroom/internal/core/codec" && imported == "sync" // The transport decodes on many goroutines.
			if why, ok := forbidden[imported]; ok && !layoutCache {
				t.Errorf("%s imports %s, but %s", fields[0], imported, why)
			}
			if from, to := roleOf(fields[0]), roleOf(imported); from != "" && to != "" && from != to {
				t.Errorf("%s imports %s, which belongs to the other role", fields[0], imported)
			}
			if strings.HasPrefix(imported, "headroom/") && !strings.HasPrefix(imported, "headroom/internal/core/") {
				t.Errorf("%s imports %s, which is outside the protocol", fields[0], imported)
			}
		}
	}
}

func roleOf(path string) string {
	switch top, _, _ := strings.Cut(strings.TrimPrefix(path, "headroom/internal/core/"), "/"); top {
	case "edge":
		return "edge"
	case "stewards", "steward", "replica":
		return "stewards"
	}
	return ""
}
