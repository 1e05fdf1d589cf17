package migrate

import (
	"path/filepath"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/replica"
	"headroom/internal/core/unit"
	"headroom/internal/host/wal"
)

// This file is for the folders of feature versions 5 and 6. Their formats are today's, so no log is rewritten. But the node
// will act as at plan.BaseFeatures, which the releases that go by the plan's own version must not meet. See journal/lowest-version.md.

// OpenUnfinished returns nil unless a folder's logs were last used below plan.BaseFeatures. It leaves them as they are.
// A folder whose plan cannot be read is for the node to judge, and so is one that has nothing to lose.
func OpenUnfinished(dir string, self unit.NodeID, issued *plan.Plan) *Folder {
	if logs, _ := listLogs(dir); !issued.PredatesBase() || len(logs) == 0 {
		return nil
	}
	stored, err := wal.Peek(dir, planlog.ID)
	if setAside, _ := exists(planLogIn(dir) + damagedSuffix); err != nil || stored.Damaged || setAside && len(stored.Frames) == 0 {
		return nil
	}
	plans, err := planlog.Open(issued, stored, plan.SupportedFeatures)
	if err != nil || !plans.Current().PredatesBase() {
		return nil
	}
	return &Folder{Plan: plans.Current(), dir: dir, self: self, unfinished: true}
}

func planLogIn(dir string) string { return filepath.Join(dir, "plan-0") }

// unfinishedReplica returns what the log of one of the folder's replicas adds up to, with the roster that it has last committed.
func (f *Folder) unfinishedReplica(steward unit.StewardID) (*replica.Record, error) {
	stored, err := wal.Peek(f.dir, disk.LogID{Kind: disk.Replica, N: uint32(steward)})
	if err != nil || len(stored.Frames) == 0 {
		return nil, err
	}
	r, err := replayReplica(stored.Frames, func(data []byte) (r replica.Record, err error) {
		err = codec.Unmarshal(data, &r)
		return r, err
	})
	if err != nil {
		return nil, err
	}
	for i, e := range r.Entries {
		if index := r.After + uint64(i) + 1; index <= r.Hard.Commit {
			r.Snapshot.Roster = rosterAfter(r.Snapshot.Roster, e, index)
		}
	}
	return r, nil
}
