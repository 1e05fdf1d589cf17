package usage

import "headroom/internal/core/unit"

// A table may keep the same sums a second time, for a part of its reservations.

// BeginPart makes an empty Part. A table has at most one in its life.
func (t *Table) BeginPart() {
	t.Part = New(func(number uint32) *Span { return t.span(number).part }, t.rankOf)
	t.Part.isPart = true
}

// CountInPart adds a reservation to the Part if one is 1, and takes it away if that is -1. The links are its span's.
func (t *Table) CountInPart(m Member, links []unit.LinkID, one int) {
	whole := m.Span
	if whole.part == nil {
		whole.part = t.Part.NewSpan(links, t.classes[whole.class])
	}
	m.Span, whole.part.Number = whole.part, whole.Number
	if whole.InPart += one; one > 0 {
		t.Part.Add(m)
	} else {
		t.Part.Remove(m)
	}
}

// PartMemory is the Memory of the Part, if there is one.
func (t *Table) PartMemory() int {
	if t.Part == nil {
		return 0
	}
	return t.Part.Memory()
}
