package migrate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/trail"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// edge converts the node's own log.
func (c *conversion) edge(frames []disk.Frame) error {
	m, err := replayEdge(frames, c.Plan)
	if err != nil {
		return err
	}
	s, self := &m.state, &c.Plan.Nodes[c.self]
	for id := range uint32(len(c.Plan.Stewards)) {
		var marked witness // A promise reached the boot mark before the log.
		if cbor.Unmarshal(c.Marks[disk.LogID{Kind: witnessKind, N: id}], &marked) == nil {
			s.bearWitness(marked)
		}
	}
	c.write(disk.LogID{Kind: disk.Hosting}, disk.Frame{Base: true, Trim: true, Data: codec.Marshal(s.hosting(self))})
	tip, err := c.tip()
	switch {
	case err != nil:
		return err
	case self.StewardMachine:
		c.write(edgeLog) // It runs no edge any more.
	case s.restoring() && s.Basis.Run == 0:
		c.write(edgeLog) // It began with an empty disk, and has restored nothing.
	case s.restoring():
		refuted := record.Refutation{Why: "the last start had not finished restoring", PutBack: s.Declared, Late: true}
		c.write(edgeLog, append(m.restate(s.Basis, c.self, false), refuted.Frame())...)
	case tip.Incarnation == s.head().Incarnation && !s.holds(tip):
		refuted := record.Refutation{Why: "the end of the log is missing"}
		c.write(edgeLog, append(m.restate(*s.head(), c.self, false), refuted.Frame())...)
	default:
		c.write(edgeLog, m.restate(*s.head(), c.self, c.complete(s))...)
		c.warnOfUnread(s)
	}
	return nil
}

// complete reports whether the log has all that its last run did, whether or not the disk is trusted.
func (c *conversion) complete(s *state) bool {
	switch {
	case s.Sealed && !s.OnTrust:
		return true
	case s.Sealed && !s.Unconfirmed:
		return true // The stewards have confirmed what it took on trust.
	case c.Copied:
		return false
	case s.Format == 1:
		return true // Those releases wrote no close, and believed any disk that was not a copy.
	}
	// A process of this boot left just this log, and no other will take its run up.
	return c.found[edgeLog] == trail.Matches && c.found[planLog] != trail.Contradicts
}

// tip returns the second copy of the log's position, which a trusted disk had, or else the zero mark.
func (c *conversion) tip() (tip mark, _ error) {
	stored, err := c.read(tipLog)
	if n := len(stored.Frames); n > 0 {
		err = cbor.Unmarshal(stored.Frames[n-1].Data, &tip)
	}
	return tip, err
}

func (c *conversion) warnOfUnread(s *state) {
	var unread []string
	for _, id := range c.Plan.Nodes[c.self].Backups {
		if s.inDoubt() && !slices.Contains(s.Read, id) {
			unread = append(unread, c.Plan.Nodes[id].Name)
		}
	}
	if len(unread) > 0 {
		c.Log.Warn("the edge was in doubt, and may not have read every copy of its log; it goes on with what it has restored", "backups", unread)
	}
}

// restate returns a whole log of today that ends at the same mark, so that what witnesses remember still fits.
func (m *image) restate(end mark, edge unit.NodeID, complete bool) (frames []disk.Frame) {
	w := m.newWriter(end, edge, complete, func(f disk.Frame) { frames = append(frames, f) })
	m.restateTables(w)
	finishWith(w, m.events(), m.next)
	return frames
}

func (m *image) newWriter(end mark, edge unit.NodeID, complete bool, emit func(disk.Frame)) *record.Writer {
	head := record.Head{
		State: m.state.convert(end, m.plan, edge), Watermark: m.watermark, Unconfirmed: m.unconfirmed, Redating: m.redating,
		Events: record.Events{Next: m.next, Streams: []record.Stream{{ID: cmp.Or(m.stream, uint64(end.Incarnation)), First: 1, Sequence: 1}}},
	}
	head.State.Closed = complete
	for _, id := range slices.Sorted(maps.Keys(m.links)) {
		head.Links = append(head.Links, recast[wire.LinkState](m.links[id]))
	}
	for route, listed := range m.listed {
		if listed {
			head.Listed = append(head.Listed, route)
		}
	}
	return record.NewWriter(&head, emit)
}

func (m *image) restateTables(w *record.Writer) {
	for _, e := range slices.SortedFunc(maps.Values(m.live), func(a, b *reservation) int { return a.serial - b.serial }) {
		w.Put(e.text, e.Entry, e.route)
	}
	for _, t := range m.tombstones() {
		w.End(t.key, t.until)
	}
}

// events returns those that are to be kept, the newest first.
func (m *image) events() []event {
	events := slices.Clone(m.recent)
	slices.Reverse(events)
	events = append(events, m.past...)
	return events[:min(len(events), call.KeptEvents)]
}

// finishWith ends a log with the events that came before the one with some number.
func finishWith(w *record.Writer, events []event, next uint64) {
	for i, v := range events {
		w.PastEvent(v.text, v.Entry, v.route, book.Event{Kind: v.kind, At: v.at, Number: next - 1 - uint64(i)})
	}
	w.Finish()
}

type tombstone struct {
	key   book.Key
	until unit.Time
}

// tombstones lists the ids that are still dead, in the order in which they will be forgotten.
func (m *image) tombstones() (list []tombstone) {
	for k, until := range m.dead {
		switch {
		case k[1] <= 1: // This key is no id's. It marked one that a merge might yet have brought back.
		case until != 0 && until < m.watermark && !m.redating && m.unconfirmed == 0:
		default:
			list = append(list, tombstone{k, until})
		}
	}
	slices.SortFunc(list, func(a, b tombstone) int {
		return cmp.Or(cmp.Compare(a.until, b.until), slices.Compare(a.key[:], b.key[:]))
	})
	return list
}
