package book

import (
	"encoding/binary"
	"strings"

	"headroom/internal/core/call"
	"headroom/internal/core/chunk"
	"headroom/internal/core/unit"
)

const (
	maxTextBytes = call.MaxIDBytes + call.MaxGroupBytes + call.MaxOwnerBytes + call.MaxTenantBytes

	textStep     = 8 // Texts are padded to a multiple of this.
	textPageSize = 16 << 10
	cellsPerPage = textPageSize / textStep // A page has at most this many cells.
)

// An entry's text is its id, its group, its owner and its tenant, end to end. The entry says how long the last three are.

// AppendText appends the text of a reservation, and sets the lengths in its entry.
func AppendText[T string | []byte](buf []byte, e *Entry, id, group, owner T) []byte {
	e.GroupLen, e.OwnerLen = uint8(len(group)), uint8(len(owner))
	return append(append(append(buf, id...), group...), owner...)
}

// AppendTenant ends a text with its tenant, and sets the length in its entry.
func AppendTenant(text []byte, e *Entry, t unit.Tenant) []byte {
	e.TenantLen = uint8(len(t))
	return append(text, t...)
}

// TenantOf returns the tenant in an entry's text.
func TenantOf[T string | []byte](text T, e *Entry) T { return text[len(text)-int(e.TenantLen):] }

// IsNamed reports whether an entry is that of a tenant's id.
func IsNamed(text []byte, e *Entry, t unit.Tenant, id string) bool {
	own, _, _ := Split(text, e)
	return string(own) == id && string(TenantOf(text, e)) == string(t)
}

// GroupOf returns the key of an entry's group among those of all tenants, or zero if it has none.
func GroupOf(text []byte, e *Entry) Key {
	if e.GroupLen == 0 {
		return Key{}
	}
	_, group, _ := Split(text, e)
	return guardedKey(TenantOf(text, e), group)
}

// Split returns the parts of an entry's text that its caller chose.
func Split[T string | []byte](text T, e *Entry) (id, group, owner T) {
	tenantAt := len(text) - int(e.TenantLen)
	ownerAt := tenantAt - int(e.OwnerLen)
	groupAt := ownerAt - int(e.GroupLen)
	return text[:groupAt], text[groupAt:ownerAt], text[ownerAt:tenantAt]
}

// textRef is a page's number times cellsPerPage, plus the place in that page in steps.
type textRef uint32

// textStore keeps the texts of live entries in pages, each cut into cells of one width. A page that
// empties can be cut to another width, so the store does not grow when callers change their ids' length.
type textStore struct {
	pages     []textPage
	byDefault rack
	racks     map[unit.Tenant]*rack // The other tenants have one while they have a text.
	empty     []uint32
	slab      chunk.Slab[byte]
}

// rack is one tenant's pages. One text keeps a whole page in use, so tenants share none, and each is charged for its own.
type rack struct {
	tenant unit.Tenant
	open   [(maxTextBytes+maxExtraBytes)/textStep + 2][]uint32 // For each width in steps, these pages have a vacant cell.
	pages  int
	vacant int // So many of their bytes hold no text.
}

func rackOf[T string | []byte](s *textStore, tenant T) *rack {
	if len(tenant) == 0 {
		return &s.byDefault
	}
	r := s.racks[unit.Tenant(tenant)]
	if r == nil {
		if s.racks == nil {
			s.racks = map[unit.Tenant]*rack{}
		}
		r = &rack{tenant: unit.Tenant(strings.Clone(string(tenant)))}
		s.racks[r.tenant] = r
	}
	return r
}

// textPage counts its places in steps.
type textPage struct {
	data   *[textPageSize]byte
	rack   *rack
	place  uint32 // The page's index in its list of open pages.
	filled uint16
	fresh  uint16 // The cells from this place on have never been used.
	vacant uint16 // The first vacant cell's place plus one. Each vacant cell holds the next one's.
}

func stepsOf(length int) int { return max(1, (length+textStep-1)/textStep) }

func (p *textPage) full(steps int) bool { return p.vacant == 0 && int(p.fresh)+steps > cellsPerPage }

// bytes is how much memory the pages in use take.
func (s *textStore) bytes() int { return (len(s.pages) - len(s.empty)) * textPageSize }

func (s *textStore) get(r textRef, length int) []byte {
	return s.pages[r/cellsPerPage].data[r%cellsPerPage*textStep:][:length]
}

// tenantLen is the length of the name of the tenant that has a text.
func (s *textStore) tenantLen(r textRef) uint8 {
	return uint8(len(s.pages[r/cellsPerPage].rack.tenant))
}

// add makes room for a text, and for some extra bytes after it. Those count as vacant, so that their tenant is charged for them.
func (s *textStore) add(to *rack, length, extra int) textRef {
	steps := stepsOf(length + extra)
	if len(to.open[steps]) == 0 {
		number := s.emptyPage()
		s.pages[number].rack, to.pages, to.vacant = to, to.pages+1, to.vacant+textPageSize
		s.list(number, steps)
	}
	to.vacant -= length
	number := to.open[steps][len(to.open[steps])-1]
	p := &s.pages[number]
	at := p.fresh
	if p.vacant == 0 {
		p.fresh += uint16(steps)
	} else {
		at = p.vacant - 1
		p.vacant = binary.LittleEndian.Uint16(p.data[int(at)*textStep:])
	}
	p.filled++
	if p.full(steps) {
		s.unlist(number, steps)
	}
	return textRef(number*cellsPerPage + uint32(at))
}

func (s *textStore) remove(r textRef, length, extra int) {
	steps, number, at := stepsOf(length+extra), uint32(r/cellsPerPage), uint16(r%cellsPerPage)
	p := &s.pages[number]
	if p.full(steps) {
		s.list(number, steps)
	}
	binary.LittleEndian.PutUint16(p.data[int(at)*textStep:], p.vacant)
	p.vacant = at + 1
	p.filled--
	p.rack.vacant += length
	if p.filled == 0 {
		s.unlist(number, steps)
		if p.rack.pages, p.rack.vacant = p.rack.pages-1, p.rack.vacant-textPageSize; p.rack.pages == 0 {
			delete(s.racks, p.rack.tenant)
		}
		*p, s.empty = textPage{data: p.data}, append(s.empty, number)
	}
}

func (s *textStore) emptyPage() (number uint32) {
	if last := len(s.empty) - 1; last >= 0 {
		number, s.empty = s.empty[last], s.empty[:last]
		return number
	}
	s.pages = append(s.pages, textPage{data: (*[textPageSize]byte)(s.slab.Take(textPageSize))})
	return uint32(len(s.pages) - 1)
}

func (s *textStore) list(number uint32, steps int) {
	r := s.pages[number].rack
	s.pages[number].place, r.open[steps] = uint32(len(r.open[steps])), append(r.open[steps], number)
}

func (s *textStore) unlist(number uint32, steps int) {
	r := s.pages[number].rack
	open, place := r.open[steps], s.pages[number].place
	last := open[len(open)-1]
	open[place], s.pages[last].place = last, place
	r.open[steps] = open[:len(open)-1]
}
