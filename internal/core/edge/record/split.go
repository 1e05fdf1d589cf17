package record

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Split says which steward's quota covers how much of the edge's use of a link. An edge that has forgotten its quota
// declares by this to a refounded steward, which would otherwise count use that another covers, or miss some.
type Split struct {
	Link   unit.LinkID    `pb:"1" since:"6"`
	Dealer unit.StewardID `pb:"2" since:"6"` // It covers what the others do not.
	Kept   []Kept         `pb:"3" since:"6"`
}

// Kept is how much of a link and its limits the edge keeps from a steward other than its dealer.
type Kept struct {
	Steward unit.StewardID `pb:"1" since:"6"`
	Amounts []wire.Amount  `pb:"2" since:"6"` // The link's comes first.
}

// KeptFrom returns what is kept of the link or one of its limits. A limit that is newer than the record began as a copy of the link.
func (s *Split) KeptFrom(steward unit.StewardID, id unit.LinkID) unit.Kbps {
	for _, k := range s.Kept {
		if k.Steward == steward && len(k.Amounts) > 0 {
			return k.Amounts[max(slices.IndexFunc(k.Amounts, func(a wire.Amount) bool { return a.Link == id }), 0)].Kbps
		}
	}
	return 0
}

func (s *State) findSplit(link unit.LinkID) (int, bool) {
	return slices.BinarySearchFunc(s.Splits, link, func(s Split, id unit.LinkID) int { return cmp.Compare(s.Link, id) })
}

// SplitOf returns a link's record. Without one, its root covers all.
func (s *State) SplitOf(link unit.LinkID, root unit.StewardID) Split {
	if i, found := s.findSplit(link); found {
		return s.Splits[i]
	}
	return Split{Link: link, Dealer: root}
}

// SetSplit replaces a link's record.
func (s *State) SetSplit(split Split) {
	if i, found := s.findSplit(split.Link); found {
		s.Splits[i] = split
	} else {
		s.Splits = slices.Insert(s.Splits, i, split)
	}
}
