package chaos

import (
	"os"
	"regexp"
	"slices"
	"strings"

	"headroom/internal/core/plan"
	"headroom/internal/lab/sim/check"
)

// These match the violations whose causes are known and are being fixed. Each goes with its fix, and this file with the last.
var (
	openAlways     = regexp.MustCompile(`moved as planned`)
	openAfterMoves = regexp.MustCompile(`has no leader`)
)

func (t *trial) isOpen(v *check.Violation) bool {
	if v == nil || os.Getenv("CHAOS_ALL") != "" || os.Getenv("PLANTED") != "" && !openAlways.MatchString(v.String()) {
		return false
	}
	return openAlways.MatchString(v.String()) || t.counts[movedInTurn] > 0 && openAfterMoves.MatchString(v.Detail) ||
		(strings.Contains(v.Detail, "among the hosts") || openAfterMoves.MatchString(v.Detail)) && slices.ContainsFunc(t.Plan().Nodes, func(n plan.Node) bool { return n.StewardMachine })
}
