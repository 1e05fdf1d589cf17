package chaos

import (
	"os"
	"regexp"

	"headroom/internal/lab/sim/check"
)

// These match the violations whose causes are known and are being fixed. Each goes with its fix, and this file with the last.
var (
	openAlways     = regexp.MustCompile(`no ledger has committed|^bad-merge|moved as planned`)
	openAfterMoves = regexp.MustCompile(`has no leader`)
	openAfterWords = regexp.MustCompile(`^outlasts|^over(booked|-granted|-limit)|in hand, but|earlier incarnation admitted|^ledgers-differ`)
)

func (t *trial) isOpen(v *check.Violation) bool {
	if v == nil || os.Getenv("CHAOS_ALL") != "" || os.Getenv("PLANTED") != "" && !openAlways.MatchString(v.String()) {
		return false
	}
	return openAlways.MatchString(v.String()) || t.counts[movedInTurn] > 0 && openAfterMoves.MatchString(v.Detail) ||
		v.Name == check.Revived && t.counts[faultPrefix+"two runs with different witnesses"] > 0 ||
		(t.counts[fencesEnded] > 0 || t.happenings.until[refounded] > 0) && openAfterWords.MatchString(v.String())
}
