package chaos

import (
	"maps"
	"slices"
	"time"

	"headroom/internal/core/view"
)

// Counts says how often each thing happened, by a name fit for people.
type Counts map[string]uint64

const (
	faultPrefix     = "fault: "
	replaced        = "replicas replaced"
	rescued         = "refoundings after chance losses"
	tornFrames      = "unsynced frames lost"
	superseded      = "runs superseded"
	revivals        = "replaced machines booted again"
	foldersIssued   = "folders issued to nodes that were left behind"
	retirements     = "edges retired"
	fencesEnded     = "fences ended"
	forfeits        = "quotas forfeited"
	squeezes        = "links lowered under sessions"
	rankedBreaks    = "breaks of two edges with different classes"
	unrenewedBreaks = "breaks that restored what nobody renews"
	darkened        = "dark edges whose room was demanded"
	movedInTurn     = "edges moved in turn"
	fastAlike       = "clocks that ran fast alike"
	vigils          = "edges left alone for many minutes"
	tailsOutlived   = "lost sessions that came back after a minute"
	tailCalls       = "calls that name a lost tail"
	rushedDisks     = "disks taken in a rush"
	darkMinorities  = "blackouts that left a minority dark"
	replacedAlone   = "edges replaced in good order"
	rolledBack      = "nodes given the older release again"
	wholeCopies     = "whole copies checked"
	handedOn        = "copies handed on to another backup"
	outdated        = "modifies from an earlier revision"
	barsWiped       = "nodes wiped after a lone member's clone"
	barsPutBack     = "nodes put back after a lone member's clone"
	backAmidFaults  = faultPrefix + "region put back among other faults"
	regionBack      = faultPrefix + "region put back"
	proofPrefix     = "starts with proof: "
)

func (t *trial) tally() {
	seen := t.Check.Counts
	maps.Copy(t.counts, Counts{
		"steps":                        t.Steps,
		"simulated seconds":            uint64(t.Now() / time.Second),
		"admits":                       seen.Admits,
		"rejects":                      seen.Rejects,
		"repeats":                      seen.Repeats,
		"releases":                     seen.Releases,
		"extends":                      seen.Extends,
		"modifies":                     seen.Modifies,
		"reads":                        seen.Reads,
		"advisory rejections":          seen.Advice,
		"answers in doubt":             seen.Doubts,
		"transfers":                    seen.Transfers,
		"reclaims":                     seen.Reclaims,
		"reclaims at a short deadline": seen.Shrinks,
		"fences":                       seen.Fences,
		"drains":                       seen.Drains,
		"seeds with steward machines":  count(t.Plan().HasStewardMachines()),
		"upgrades finished":            count(t.Plan().Features > t.first.Features),
		"plans adopted":                uint64(t.Plan().Version - 1),
		"messages lost":                t.Net.Lost,
		"messages repeated":            t.Net.Repeated,
		"messages delayed":             t.Net.Delayed,
		takeovers:                      seen.Takeovers,
		"breaks":                       seen.Breaks,
		"ids changed in a lost tail":   seen.Undone,
		tailCalls:                      seen.TailCalls,
		"confirmations after a break":  seen.Fits,
		"admits into a flowing group":  seen.Joins,
		"admits at a later option":     seen.Fallbacks,
		"answers after a wait":         seen.Waits,
		besideMoved:                    seen.BesideMoved,
		"moves to other links":         seen.Moves,
		"events read":                  seen.Events,
		"reservations restored":        seen.Restored,
		"restored and kept":            seen.Kept,
	})
	for _, name := range []string{faultPrefix + outageOrdered, replaced, rescued, tornFrames, superseded, revivals, retirements, fencesEnded, forfeits, regionBack, movedInTurn, fastAlike, squeezes, rankedBreaks, unrenewedBreaks, darkened, volumesKept, thinPages, vigils, tailsOutlived, darkMinorities, replacedAlone, wholeCopies, handedOn, outdated, rolledBack} {
		t.counts[name] += 0
	}
	for _, verdict := range []view.Verdict{view.Resumed, view.ClosedLog, view.BoundDisk, view.Broke} {
		t.counts[proofPrefix+string(verdict)] += 0
	}
	for _, f := range slices.Concat(faults, pairPlots, medleyChanges, medleyCommands, medleyBlows) {
		t.counts[faultPrefix+f.name] += 0
	}
}

// Names lists what is counted, in order.
func (c Counts) Names() []string { return slices.Sorted(maps.Keys(c)) }

func count(happened bool) uint64 {
	if happened {
		return 1
	}
	return 0
}
