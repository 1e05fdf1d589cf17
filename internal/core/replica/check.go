package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/wire"
)

const (
	maxCounter = 1 << 62 // This keeps terms and indexes far from overflow.
	maxMembers = 32
)

// plausible tells whether a working replica could have sent a message. The library trusts its
// input, and panics on much that is not.
func plausible(m wire.RaftMessage) bool {
	switch m := m.(type) {
	case *wire.Raft:
		return validID(m.Route.From) && validIncarnations(m.Incarnation, m.Known) && plausibleRaft(m)
	case *wire.RaftProbe:
		return m.Jump < maxCounter && validIncarnations(m.Incarnation, nil)
	case *wire.RaftProbeReply:
		invalid := func(r wire.Roster) bool { return !validRoster(r) }
		return m.Term < maxCounter && m.Last.Term <= m.Term && m.Settled.Entry.Term < maxCounter && validRoster(m.Settled.Roster) && validIncarnations(m.Incarnation, m.Known) &&
			len(m.Pending) <= maxMembers && !slices.ContainsFunc(m.Pending, invalid)
	case *wire.RaftCanvass:
		return m.Bar.Term < maxCounter
	case *wire.RaftTestimony:
		overflows := func(c wire.Commit) bool { return c.Entry.Term >= maxCounter }
		return m.Bar.Term < maxCounter && validSettled(m.Settled) && len(m.Witnessed) <= maxMembers && !slices.ContainsFunc(m.Witnessed, overflows)
	case *wire.RaftGone:
		return validSettled(m.Settled)
	case *wire.RaftMembers:
		return validSettled(m.Settled)
	case *wire.RaftSuperseded:
		return m.Latest < maxCounter
	case *wire.RaftInvite:
		return validRoster(m.Settled.Roster)
	}
	return validID(m.Routing().From)
}

func plausibleRaft(m *wire.Raft) bool {
	if m.Term == 0 || m.Term >= maxCounter || m.Entry.Index >= maxCounter || m.Entry.Term > m.Term {
		return false
	}
	switch pb.MessageType(m.Type) {
	case pb.MsgApp:
		term := max(m.Entry.Term, 1)
		for _, e := range m.Entries {
			if e.Term < term {
				return false
			}
			term = e.Term
		}
		return term <= m.Term && m.Entry.Index >= foundingIndex
	case pb.MsgSnap:
		return m.Snapshot != nil && validSnapshot(m.Snapshot) && m.Snapshot.Last.Term <= m.Term
	case pb.MsgHeartbeat:
		return m.Commit == 0 || m.Commit <= m.Entry.Index && m.Entry.Term != 0
	case pb.MsgAppResp, pb.MsgHeartbeatResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgTimeoutNow:
		return true
	}
	return false
}

func validIncarnations(own wire.Incarnation, known wire.Incarnations) bool {
	return own < maxCounter && len(known) <= 2*maxMembers &&
		!slices.ContainsFunc(known, func(k wire.ReplicaIncarnation) bool { return k.Incarnation >= maxCounter })
}

// validSettled allows for a sender that knows no members.
func validSettled(s wire.Settled) bool {
	return s.Entry.Term < maxCounter && (s.Roster.Index == 0 || validRoster(s.Roster))
}

func validSnapshot(s *wire.RaftSnapshot) bool {
	return s.Last.Term > 0 && s.Last.Index < maxCounter && validRoster(s.Roster) && s.Roster.Index <= s.Last.Index
}

func validRoster(r wire.Roster) bool {
	all := members(r)
	slices.Sort(all)
	invalid := func(id wire.ReplicaID) bool { return !validID(id) }
	return r.Index > 0 && len(r.Voters) > 0 && len(all) <= maxMembers && !slices.ContainsFunc(all, invalid) &&
		len(slices.Compact(all)) == len(r.Voters)+len(r.Learners)
}

// validID excludes the ids that the library keeps for itself: zero and the very highest.
func validID(id wire.ReplicaID) bool { return id != 0 && id < 1<<63 }
