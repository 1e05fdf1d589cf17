package book

import (
	"slices"

	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
)

// undo is how each key stood before each of its changes since BeginUndo. It knows no rule of any request.
type undo struct {
	begun   bool
	earlier []earlier
	texts   []byte
	latest  unit.Time
}

// earlier is all that the book had of a key.
type earlier struct {
	key Key
	ref ref

	entry           Entry
	textAt, textEnd int
	marks           [slotMarks]bool

	until unit.Time
	bar   Bar
}

const slotMarks = 5

// marks returns the words that have a bit for a slot.
func (b *Book) marks(slot uint32) (words [slotMarks]*uint64, bit uint64) {
	in := b.blocks.At(slot / blockSize)
	if in.statedIn != b.era {
		in.stated, in.statedIn = 0, b.era
	}
	return [...]*uint64{&in.refused, &in.doubted, &in.covered, &in.long, &in.stated}, 1 << (slot % blockSize)
}

// BeginUndo has the book remember its changes until Undo. Nothing may scan it, or make it forget, in between.
func (b *Book) BeginUndo() {
	b.undo = undo{begun: true, earlier: b.undo.earlier[:0], texts: b.undo.texts[:0], latest: b.latest}
}

// changing comes before any change to a key.
func (b *Book) changing(k Key) {
	if b.undo.begun {
		b.remember(k)
	}
}

func (b *Book) remember(k Key) {
	u := &b.undo
	_, r := b.locate(k)
	u.earlier = append(u.earlier, earlier{key: k, ref: r})
	switch was := &u.earlier[len(u.earlier)-1]; {
	case r == nowhere:
	case r.dead():
		was.until, was.bar = b.dead.at(r.number()).until, b.BarOf(k)
	default:
		s := b.slots.At(r.number())
		b.read(s, &was.entry)
		was.textAt, u.texts = len(u.texts), append(u.texts, b.textOf(s)...)
		was.textEnd = len(u.texts)
		words, bit := b.marks(r.number())
		for i, word := range words {
			was.marks[i] = *word&bit != 0
		}
	}
}

// Undo takes back every change since BeginUndo. Each entry and tombstone has its former place again, so a scan can go on.
func (b *Book) Undo() {
	b.undo.begun = false
	for i := range slices.Backward(b.undo.earlier) {
		b.putBack(&b.undo.earlier[i])
	}
	b.latest = b.undo.latest
}

// putBack undoes the last change, which was to one key.
func (b *Book) putBack(was *earlier) {
	k := was.key
	p, is := b.locate(k)
	if is != was.ref {
		switch {
		case is.dead():
			b.dead.removeLast(is.number())
			b.dropBar(k)
		case is != nowhere:
			b.holds.set(k, Hold{})
			b.vacate(is.number())
		}
		if was.ref.dead() {
			b.dead.uncancel(was.ref.number(), was.until)
			b.index.set(p, was.ref)
		} else {
			b.index.remove(p)
		}
	}
	switch {
	case was.ref.dead():
		b.SetBar(k, was.bar)
	case was.ref != nowhere:
		b.PutBytes(k, b.undo.texts[was.textAt:was.textEnd], was.entry)
		_, is = b.locate(k)
		invariant.Check(is == was.ref, "an entry never moves")
		words, bit := b.marks(is.number())
		for i, word := range words {
			if *word &^= bit; was.marks[i] {
				*word |= bit
			}
		}
	}
}

// removeLast undoes the last add.
func (t *tombstones) removeLast(n uint32) {
	number := n / longRow
	r := &t.rows[number]
	r.tail--
	t.count--
	t.cells--
	t.open[r.span], t.last = number+1, number+1
	if r.head == r.tail {
		t.closeRow(number)
	}
}

func (t *tombstones) uncancel(n uint32, until unit.Time) {
	t.at(n).until = until
	t.count++
}
