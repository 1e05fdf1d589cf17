package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// This file lets an export go back over events that its target took and then lost. See journal/unsynced-targets.md.

const (
	// syncedAfter outlasts the two minutes for which nats-server, by default, leaves what it has acknowledged unsynced.
	syncedAfter = 150 * time.Second
	stretchSpan = time.Minute
	checkPeriod = time.Second
)

var errForgotten = errors.New("it may have lost events that it had taken")

// errWiped says that a target did not sync within syncedAfter, has gone back since, or is another.
var errWiped = fmt.Errorf("%w, even those of long ago", errForgotten)

// forgetful is a target that takes events before it has synced them, and cannot be made to.
type forgetful interface {
	// lastReceipt covers all that has been taken.
	lastReceipt() receipt
	// resume sets the last receipt, while nothing is being delivered.
	resume(receipt)
	// setSynced gives the last receipt that counts as synced. If the target ever shows otherwise, it fails with errWiped.
	setSynced(receipt)
	// syncedReceipt returns that receipt, or the one that the target has found for a stand-in.
	syncedReceipt() receipt
	// check returns errForgotten unless the target still has all that a receipt covers.
	check(context.Context, receipt) error
}

// stretch is some progress that the target could still lose.
type stretch struct {
	From    map[string]place `json:"from"` // It has the edges that moved.
	Receipt receipt          `json:"receipt"`
	EndedAt time.Time        `json:"endedAt"`
}

// withProgress returns the stretches once the edges have moved, and leaves the given ones as they are.
func withProgress(unsure []stretch, from, to map[string]place, r receipt) []stretch {
	next := stretch{From: map[string]place{}, Receipt: r, EndedAt: time.Now()}
	for edge, p := range to {
		if p.Sequence != from[edge].Sequence || p.Rejections != from[edge].Rejections {
			next.From[edge] = from[edge]
		}
	}
	if len(next.From) == 0 || r == (receipt{}) {
		return unsure
	}
	if last := len(unsure) - 1; last >= 0 && unsure[last].EndedAt.Truncate(stretchSpan).Equal(next.EndedAt.Truncate(stretchSpan)) {
		maps.Copy(next.From, unsure[last].From)
		unsure = unsure[:last]
	}
	return append(slices.Clip(unsure), next)
}

// surePlace is where an edge was before all that the target could lose.
func (s *storedState) surePlace(edge string) place {
	for _, u := range s.Unsure {
		if p, moved := u.From[edge]; moved {
			return p
		}
	}
	return s.Edges[edge]
}

// resume has a target answer for what earlier runs gave it. One of another kind cannot.
func (s *State) resume(t Target) {
	target, forgets := t.(forgetful)
	if !forgets {
		s.stored.Unsure, s.stored.Synced = nil, receipt{}
		return
	}
	var last receipt
	for i, u := range s.stored.Unsure {
		if last = u.Receipt; time.Until(u.EndedAt) > 0 { // The clock has been set back.
			s.stored.Unsure[i].EndedAt = time.Now()
		}
	}
	if s.stored.Synced.Key == "" { // Release 0.8.0 may have stored a stand-in.
		s.stored.Synced = receipt{}
	}
	synced := s.stored.Synced
	if cmp.Or(last, synced) == (receipt{}) && s.stored.hasProgress() {
		synced = someEvent(s.stored.Cluster)
	}
	target.setSynced(synced)
	target.resume(last)
}

func (s *storedState) hasProgress() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.Edges)), func(p place) bool { return p.Sequence > 0 || p.Rejections.After > 0 })
}

// doubtAll leaves no place sure, while no follower runs. It returns the retired edges of which only the last events are kept.
func (s *State) doubtAll() (tooLate []string) {
	all := stretch{From: map[string]place{}}
	for edge, p := range s.stored.Edges {
		all.From[edge] = place{Begun: p.Begun} // The target may lack whatever the edge no longer keeps.
		if !p.Retired {                        // Its kept events would take the export past the earlier ones.
			delete(s.stored.Kept, edge)
		} else if s.stored.Kept[edge] > 0 {
			tooLate = append(tooLate, edge)
		}
	}
	s.saved.Unsure, s.stored.Synced = []stretch{all}, receipt{}
	return tooLate
}

// rewind goes back to the sure places, while no follower runs. It returns the retired edges for which that is too late.
func (s *State) rewind() (tooLate []string) {
	for edge, p := range s.stored.Edges {
		sure := s.saved.surePlace(edge)
		if sure.Rejections.Feed == "" {
			sure.Rejections = p.Rejections.beginning()
		}
		if sure.Retired = p.Retired; p.Retired && p.Sequence > max(sure.Sequence, s.stored.Kept[edge]) {
			tooLate = append(tooLate, edge)
		}
		s.stored.Edges[edge] = sure
	}
	s.stored.Unsure, s.unsettled, s.changed = nil, false, true
	s.saved.Edges, s.saved.Unsure = maps.Clone(s.stored.Edges), nil // The next stretch begins here.
	return tooLate
}

// confirm drops the stretches that a target has had the time to sync, and still has.
func (s *State) confirm(ctx context.Context, target forgetful) error {
	s.mu.Lock()
	unsure := s.stored.Unsure
	s.mu.Unlock()
	for _, u := range unsure {
		if time.Since(u.EndedAt) < syncedAfter {
			break
		}
		if err := target.check(ctx, u.Receipt); err != nil {
			return err
		}
		s.mu.Lock()
		if len(s.stored.Unsure) > 0 && s.stored.Unsure[0].EndedAt.Equal(u.EndedAt) { // Another check may have dropped it.
			s.stored.Unsure, s.stored.Synced, s.changed = s.stored.Unsure[1:], u.Receipt, true
			target.setSynced(u.Receipt)
		}
		s.mu.Unlock()
	}
	return target.check(ctx, target.lastReceipt())
}

// checkTarget readies the target, and finds a loss even if there is nothing new to deliver.
func (x *exporter) checkTarget(ctx context.Context) error {
	target, forgets := x.Target.(forgetful)
	if !forgets {
		return nil
	}
	return x.insist(ctx, &x.checking, func() (bool, error) { return false, x.State.confirm(ctx, target) })
}

func (x *exporter) keepCheckingTarget(ctx context.Context) {
	for x.checkTarget(ctx) == nil {
		if sleep(ctx, checkPeriod) != nil {
			return
		}
	}
}
