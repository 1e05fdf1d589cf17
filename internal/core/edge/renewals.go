package edge

import (
	"bytes"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// This file keeps room for the restored reservations. Each is charged afresh when it is renewed, and a session that
// cannot renew is dropped. See journal/surviving-doubt.md and journal/bug-renewals-room-is-given-away.md.

// putRenewalsFirst has a choice leave room for the restored reservations, wherever it does more than carry on what was live.
func (e *Edge) putRenewalsFirst(k book.Key, c *choice, old *book.Entry) {
	if old.Restored {
		e.restored.renewals++
	}
	if !e.keepsRoom() || c.regains || e.putsBack(k, old) {
		return
	}
	for i := range c.needs {
		switch n := &c.needs[i]; {
		case n.more > 0 && old.Rate == 0:
			n.renewals = e.restored.toRenew(n.share, 0)
		case n.more > 0:
			n.renewals = e.renewalsBeforeChange(k, c, old, n)
		case old.GroupLen > 0 && !old.Restored:
			n.renewals = e.renewalsBeforeSwap(k, c, old, n.share)
		}
	}
}

// keepsRoom reports whether any renewals wait for room. While fences are being ended, their quota is set aside.
func (e *Edge) keepsRoom() bool { return e.restored.count > 0 && e.state.Ending == nil }

// renewalsBeforeChange is the room that a change of a live entry must leave on one share.
func (e *Edge) renewalsBeforeChange(k book.Key, c *choice, old *book.Entry, n *need) unit.Kbps {
	s, from, text := n.share, e.routeOf(old), e.book.Text(k)
	lies := from.crosses(s)
	if !lies && (from.home == nil || !from.home.crosses(s)) {
		return e.renewalsBeforeRaise(c, s, 0)
	}
	if c.rate > old.Rate || !bytes.Equal(c.text, text) {
		if own := e.keptFor(text, old, s); n.more > own {
			return e.renewalsBeforeRaise(c, s, own)
		}
	}
	if lies || !e.displacesRestored(c, s, n.more) {
		return 0
	}
	return e.restored.staying(s)
}

// renewalsBeforeSwap is the room that an ordinary member must leave on a share if it pays for a change with its group's
// stream. What the group's restored members need of that stream is not its to spend.
func (e *Edge) renewalsBeforeSwap(k book.Key, c *choice, old *book.Entry, s *share) unit.Kbps {
	was := e.holdingOf(e.book.Text(k), old)
	if c.group == was.group {
		return 0
	}
	needed := e.restored.streamToRenew(was.group.key, s, usage.Member{})
	owed, more := min(needed, was.group.charge(s, &holding{}))-was.group.charge(s, &was), c.more(s, &was)
	if owed <= 0 || more+owed <= s.standbyFor(c.route.rank) {
		return 0
	}
	counted := max(0, -more) + max(0, e.restored.alreadyFlowing(s)-owed)
	return e.renewalsBeforeRaise(c, s, counted)
}

func (e *Edge) renewalsBeforeRaise(c *choice, s *share, own unit.Kbps) unit.Kbps {
	if e.joinsRestored(c, s) {
		return 0
	}
	return e.restored.toRenew(s, own)
}

// joinsRestored reports whether a choice takes only a stream that restored reservations need of a share anyway.
func (e *Edge) joinsRestored(c *choice, s *share) bool {
	_, name, _ := book.Split(c.text, &c.entry)
	return c.rate <= e.restored.stream(groupKey(name), s, usage.Member{})
}

// keptFor is the room that only this entry's renewal needs, on a share of its route or of its path.
func (e *Edge) keptFor(text []byte, entry *book.Entry, s *share) unit.Kbps {
	_, name, _ := book.Split(text, entry)
	switch {
	case !entry.Restored:
		return 0
	case len(name) == 0:
		return entry.Rate
	}
	self := usage.Member{Group: groupKey(name), Span: e.restored.spans[entry.Route].Span, Rate: entry.Rate}
	others := max(e.groupNamed(name).charge(s, &holding{}), e.restored.streamToRenew(self.Group, s, self))
	if from := e.routeOf(entry); !from.crosses(s) { // Those that lie beside it will come too.
		others = max(others, e.restored.stream(self.Group, from.shares[0], self))
	}
	return max(0, entry.Rate-others)
}

// displacesRestored reports whether a move would take the assured room of the restored reservations that stay on a share.
// Elsewhere a move ranks with a renewal, since it too carries on what is live.
func (e *Edge) displacesRestored(c *choice, s *share, more unit.Kbps) bool {
	if more <= 0 || !e.keepsRoom() || !e.restored.assured(s) || e.joinsRestored(c, s) {
		return false
	}
	staying := e.restored.staying(s)
	return staying > 0 && s.fenced()+s.taken()+more+staying > s.capacity
}

// noteLostChange remembers a renewal which shows that the edge has lost a Modify. Its holder puts the terms back next.
func (e *Edge) noteLostChange(r *call.Request, k book.Key, entry *book.Entry) {
	if e.restored.count > 0 && entry.Revised().Before(r.Revision) && e.predatesLoss(entry) {
		e.restored.lostChanges[k] = entry.Revised()
	}
}

func (e *Edge) putsBack(k book.Key, old *book.Entry) bool {
	revision, lost := e.restored.lostChanges[k]
	return lost && old.Rate != 0 && revision == old.Revised()
}

// behindRenewals reports whether meeting the need might leave a renewal without room. The edge does not fetch
// their quota ahead of them, since it would lie idle if they never come, or cannot pass another link.
func (n *need) behindRenewals(now unit.Mono) bool {
	if s := n.share; n.renewals > 0 && n.more+n.renewals > n.spare {
		return s.account.end.Silent(now) || s.gauge.PastPromise(s.taken()+n.more+n.renewals)
	}
	return false
}
