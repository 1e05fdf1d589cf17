package usage

import "headroom/internal/core/unit"

// A table may keep the same sums again for a part of its reservations: Part has those that are covered after a break, and Long those that outlast a short horizon.

type partKind uint8

const (
	coveredPart partKind = iota
	longPart
	partKinds
)

func (t *Table) newPart(kind partKind) *Table {
	part := New(func(number uint32) *Span { return t.span(number).parts[kind] }, t.rankOf)
	part.isPart, part.kind = true, kind
	return part
}

// BeginPart makes an empty Part. A table has at most one in its life.
func (t *Table) BeginPart() { t.Part = t.newPart(coveredPart) }

// BeginLong makes an empty Long, unless there is one.
func (t *Table) BeginLong() {
	if t.Long == nil {
		t.Long = t.newPart(longPart)
	}
}

// CountInPart adds a reservation to the Part if one is 1, and takes it away if that is -1. The links are its span's.
func (t *Table) CountInPart(m Member, links []unit.LinkID, one int) {
	m.Span.InPart += one
	t.countIn(t.Part, m, links, one)
}

// CountInLong is CountInPart for Long.
func (t *Table) CountInLong(m Member, links []unit.LinkID, one int) { t.countIn(t.Long, m, links, one) }

func (t *Table) countIn(part *Table, m Member, links []unit.LinkID, one int) {
	whole := m.Span
	if whole.parts[part.kind] == nil {
		whole.parts[part.kind] = part.NewSpan(links, t.classes[whole.class])
	}
	m.Span = whole.parts[part.kind]
	if m.Span.Number = whole.Number; one > 0 {
		part.Add(m)
	} else {
		part.Remove(m)
	}
}

// PartMemory is the Memory of the parts that there are.
func (t *Table) PartMemory() (bytes int) {
	for _, part := range [...]*Table{t.Part, t.Long} {
		if part != nil {
			bytes += part.Memory()
		}
	}
	return bytes
}
