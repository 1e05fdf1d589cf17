package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/host/fsync"
)

// This file keeps a drained edge's last events beside the state file, so that it can be retired before the target has synced them.

// mostKeptEvents bounds a copy. With more, the retirement waits for the target.
const mostKeptEvents = 100_000

// keepLast is for a follower that has caught up. If it fails, the retirement only waits longer.
func (f *follower) keepLast(ctx context.Context) error {
	_, forgets := f.Target.(forgetful)
	if n, unlisted := f.Fleet.Directory().Node(f.edge); !forgets || unlisted != nil || !n.Draining || time.Since(f.keptAt) < savePeriod {
		return nil
	}
	sure, kept := f.State.safeUpTo(f.edge)
	if max(sure.Sequence, kept) >= f.place.Sequence {
		return nil
	}
	defer func() { f.keptAt = time.Now() }()
	edge, err := f.Fleet.Edge(f.edge)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if now, err := edge.Status.GetEdge(ctx, new(v1.GetEdgeRequest)); err != nil || now.Reservations > 0 {
		return err
	}
	last := &v1.ListEventsResponse{Next: sure.Cursor}
	if kept > 0 {
		if last, err = f.State.readKept(f.edge); err != nil {
			return err
		}
	}
	for caughtUp := false; !caughtUp; {
		page, err := edge.Admission.ListEvents(ctx, &v1.ListEventsRequest{After: last.Next, PastGaps: true, PageSize: call.MaxPageSize})
		if err != nil || len(last.Events) >= mostKeptEvents {
			return err
		}
		caughtUp = page.CaughtUp || page.Next == last.Next
		proto.Merge(last, page)
	}
	return f.State.keep(f.edge, last, f.place.Sequence)
}

// resendKept delivers the kept events that the export has gone back behind, before any follower runs.
func (x *exporter) resendKept(ctx context.Context) error {
	for edge, kept := range x.State.stored.Kept {
		f := newFollower(x, x.State.stored.Cluster, edge, x.State.stored.Edges[edge])
		if f.place.Sequence >= kept {
			continue
		}
		last, err := x.State.readKept(edge)
		if errors.Is(err, fs.ErrNotExist) {
			if _, unlisted := x.Fleet.Directory().Node(edge); unlisted != nil {
				x.loseRetired(edge)
			}
			delete(x.State.stored.Kept, edge)
			continue
		}
		if err != nil {
			return fmt.Errorf("the last events of %s cannot be read; remove %s to go on without them: %w", edge, x.State.keptPath(edge), err)
		}
		if err := f.pass(ctx, last); err != nil {
			return err
		}
	}
	return nil
}

func (c *Config) loseRetired(edge string) {
	c.lose(edge, fmt.Sprintf("the target may lack those after %d, and the edge has been retired", c.State.stored.Edges[edge].Sequence))
}

func (s *State) keptPath(edge string) string { return s.path + ".last-" + url.PathEscape(edge) }

// safeUpTo returns how far the target surely has an edge's events, and the last sequence that is kept.
func (s *State) safeUpTo(edge string) (sure place, kept uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.saved.surePlace(edge), s.stored.Kept[edge]
}

func (s *State) readKept(edge string) (*v1.ListEventsResponse, error) {
	data, err := os.ReadFile(s.keptPath(edge))
	if err != nil {
		return nil, err
	}
	last := new(v1.ListEventsResponse)
	return last, proto.Unmarshal(data, last)
}

func (s *State) keep(edge string, last *v1.ListEventsResponse, sequence uint64) error {
	data, err := proto.Marshal(last)
	if err != nil {
		return err
	}
	s.mu.Lock() // Otherwise dropKept could remove the new file for the one before.
	defer s.mu.Unlock()
	if err := fsync.WriteFile(s.keptPath(edge), data, 0o600); err != nil {
		return err
	}
	s.stored.Kept[edge], s.changed = sequence, true
	return nil
}

// dropKept removes the copies that the saved state no longer needs. The caller has the lock.
func (s *State) dropKept() {
	for edge, kept := range s.stored.Kept {
		if s.saved.surePlace(edge).Sequence >= kept {
			_ = os.Remove(s.keptPath(edge)) // One that stays is never read.
			delete(s.stored.Kept, edge)
			s.changed = true
		}
	}
}
