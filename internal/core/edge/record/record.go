// Package record is the format of an edge's log, apart from the bytes of a reservation, which are package book's.
// An Encoder adds to a log, and a Writer makes a whole one.
package record

import (
	"encoding/binary"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// The notes that a log holds beside the book's own records.
const (
	NoteState       byte = iota + 1 // A State leads every base.
	NoteFrameEnd                    // A position and a watermark end a frame.
	NoteTime                        // The events that follow happened at this time.
	NoteRoute                       // A RouteNote precedes the route's first use in each era.
	NoteLinkName                    // A LinkName holds for the routes that are noted after it.
	NoteLinkState                   // It holds a wire.LinkState.
	NoteEvents                      // It holds Events.
	NoteWitness                     // It holds a Witness.
	NoteListed                      // It holds RouteMarks that a listing may have shown as stranded.
	NoteUnlisted                    // It holds some whose events have taken that back.
	NoteUnconfirmed                 // It holds the time since which no peer's answer has followed the releases, or zero.
	NoteRedating                    // It holds 1 from a leap of the time until every tombstone has a fresh date, and then 0.
	NoteRefutation                  // It holds a Refutation.
	NoteWhole                       // It leads each frame of a Writer, and is empty.
	NoteInPlace                     // See InPlace and Marked.
	NoteBurials                     // It holds Burials.
	NoteOverflow                    // It holds an Overflow.
	NoteAccount                     // It holds an Account.
	NoteUnshared                    // It holds the number of the first event that the edge's other machine may lack, or zero.
	NoteErased                      // It is empty. See Erasure.
)

// StoredTypes lists the structs that notes hold.
func StoredTypes() []any {
	return []any{new(State), new(RouteNote), new(LinkName), new(wire.LinkState), new(Events), new(Witness), new(Refutation), new(VolumeRoute), new(Burials), new(Overflow), new(Account)}
}

// RouteNote gives a route its number in the log.
type RouteNote struct {
	Number     book.Route    `pb:"1"`
	Path       string        `pb:"2"`
	Links      []unit.LinkID `pb:"3"`
	Class      string        `pb:"4"`
	ShownClass string        `pb:"5"`
}

// VolumeRoute is a route as a volume of events has it.
type VolumeRoute struct {
	Route     RouteNote `pb:"1"`
	LinkNames []string  `pb:"2"`
}

// LinkName is what a link is called.
type LinkName struct {
	Link unit.LinkID `pb:"1"`
	Name string      `pb:"2"`
}

// Burials says how many of a tenant's tombstones last until about some time. It replaces any earlier count for the same tenant and time.
type Burials struct {
	Tenant unit.Tenant `pb:"1" since:"6"`
	Until  unit.Time   `pb:"2" since:"6"`
	Count  int         `pb:"3" since:"6"`
}

// Overflow is a part of the Bloom filter of Releases that got no lasting tombstone. Its bits are added to those that are set.
type Overflow struct {
	Size   int    `pb:"1" since:"7"` // The filter has so many bytes. One of another size is replaced.
	At     int    `pb:"2" since:"7"`
	Bits   []byte `pb:"3" since:"7"` // These are its bytes from At on.
	Added  []Key  `pb:"4" since:"7"`
	Covers []Key  `pb:"5" since:"7"` // From here on, the log has all that these tombstones stand for.
}

// Key is a book.Key in a note.
type Key struct {
	High uint64 `pb:"1" since:"7"`
	Low  uint64 `pb:"2" since:"7"`
}

func (k Key) Key() book.Key { return book.Key{k.High, k.Low} }

// KeysOf returns keys as a note has them.
func KeysOf(keys ...book.Key) (list []Key) {
	for _, k := range keys {
		list = append(list, Key{k[0], k[1]})
	}
	return list
}

// RouteMark tells a route from others in any run. Two that share one only get needless events.
type RouteMark uint64

// Names is what tells one route from another, and how callers see it. It never changes, so answers
// and events share it.
type Names struct {
	Path       string // Empty if the caller gave the links.
	Class      string // As the caller gave it.
	Links      []unit.LinkID
	LinkNames  []string
	ShownClass string // The class that the route counts in: the last, unless the plan has the one given.

	OnPage uint8 // They were last given this place among the routes of a page of events.
	Pages  int32 // They have so many such places in the events that are kept.

	notedIn *era
	notedAs book.Route
}

// era is a stretch of a log that can be read without any records before it.
type era struct {
	routes    book.Route // So many have been noted.
	linkNames map[unit.LinkID]string
	now       unit.Time // This is the time of the next event.
}

// Buffer is the frame that is being filled.
type Buffer interface {
	// Spare returns an empty slice to encode records onto.
	Spare() []byte
	Append(records []byte)
}

// Encoder appends records to a log. An era must have begun.
type Encoder struct {
	to  Buffer
	era *era
}

// NewEncoder returns an encoder that fills a buffer.
func NewEncoder(to Buffer) Encoder { return Encoder{to: to} }

// Head is all that a log holds but its reservations, tombstones and events.
type Head struct {
	State       State
	Watermark   unit.Time // Reservations that expire by this time have ended.
	Events      Events
	Links       []wire.LinkState
	Listed      []RouteMark
	Unconfirmed unit.Time
	Redating    bool
	Burials     []Burials
	Unshared    uint64
}

// BeginEra lets the records from here on be read without any before them, as at a base or a start.
func (c *Encoder) BeginEra(h *Head) {
	c.era = &era{linkNames: map[unit.LinkID]string{}}
	c.State(h.State)
	c.Note(NoteEvents, &h.Events)
	for i := range h.Links {
		c.Note(NoteLinkState, &h.Links[i])
	}
	for i := range h.Burials {
		c.Note(NoteBurials, &h.Burials[i])
	}
	c.Marks(NoteListed, h.Listed...)
	if h.Unconfirmed != 0 {
		c.Word(NoteUnconfirmed, uint64(h.Unconfirmed))
	}
	if h.Unshared != 0 {
		c.Word(NoteUnshared, h.Unshared)
	}
	if h.Redating {
		c.Word(NoteRedating, 1)
	}
}

func (c *Encoder) note(tag byte, body []byte) { c.to.Append(book.AppendNote(c.to.Spare(), tag, body)) }

// Note appends a note that holds a struct.
func (c *Encoder) Note(tag byte, v any) { c.note(tag, codec.Marshal(v)) }

// State appends a state. Backups read all that is logged, so it leaves out the secret that guards against them.
func (c *Encoder) State(s State) {
	s.Backups = s.Backups.WithPrivateSecret(proof.Secret{})
	c.Note(NoteState, &s)
}

// WordBytes is the size of a word, which is little-endian.
const WordBytes = 8

// Word appends a note that holds one word.
func (c *Encoder) Word(tag byte, word uint64) {
	var body [WordBytes]byte
	c.note(tag, binary.LittleEndian.AppendUint64(body[:0], word))
}

// Marks appends a note with a word for each mark, if there are any. It sorts them.
func (c *Encoder) Marks(tag byte, marks ...RouteMark) {
	if len(marks) == 0 {
		return
	}
	slices.Sort(marks)
	var body []byte
	for _, mark := range marks {
		body = binary.LittleEndian.AppendUint64(body, uint64(mark))
	}
	c.note(tag, body)
}

// EndFrame appends a frame's last record.
func (c *Encoder) EndFrame(pos unit.Position, watermark unit.Time) {
	var body [2 * WordBytes]byte
	binary.LittleEndian.PutUint64(body[:], uint64(pos))
	binary.LittleEndian.PutUint64(body[WordBytes:], uint64(watermark))
	c.note(NoteFrameEnd, body[:])
}

// number returns what the log knows a route by. A route is noted when a record first needs it.
func (c *Encoder) number(r *Names) book.Route {
	if !c.Knows(r) {
		c.noteRoute(r)
	}
	return r.notedAs
}

// Knows reports whether a route has been noted in this era.
func (c *Encoder) Knows(r *Names) bool { return r.notedIn == c.era }

func (c *Encoder) noteRoute(r *Names) {
	for i, l := range r.Links {
		if name, noted := c.era.linkNames[l]; !noted || name != r.LinkNames[i] {
			c.era.linkNames[l] = r.LinkNames[i]
			c.Note(NoteLinkName, &LinkName{Link: l, Name: r.LinkNames[i]})
		}
	}
	r.notedIn, r.notedAs = c.era, c.era.routes
	c.era.routes++
	c.Note(NoteRoute, &RouteNote{Number: r.notedAs, Path: r.Path, Links: r.Links, Class: r.Class, ShownClass: r.ShownClass})
}

// Put restates a live entry.
func (c *Encoder) Put(text []byte, entry book.Entry, r *Names) {
	entry.Route = c.number(r)
	c.to.Append(book.AppendPut(c.to.Spare(), text, entry))
}

// End appends a tombstone that has no bar.
func (c *Encoder) End(k book.Key, until unit.Time) { c.Tombstone(k, until, book.Bar{}) }

// Tombstone appends any tombstone.
func (c *Encoder) Tombstone(k book.Key, until unit.Time, bar book.Bar) {
	c.to.Append(book.AppendTombstone(c.to.Spare(), k, until, bar))
}

// PastEvent restates an event, which has a number and a time. They are restated from the newest back.
func (c *Encoder) PastEvent(text []byte, entry book.Entry, r *Names, v book.Event) {
	c.event(text, entry, r, v)
}

// Event appends a change that is happening now.
func (c *Encoder) Event(now unit.Time, text []byte, entry book.Entry, r *Names, v book.Event) {
	c.date(now)
	c.event(text, entry, r, v)
}

func (c *Encoder) event(text []byte, entry book.Entry, r *Names, v book.Event) {
	if v.Kind == call.Admitted {
		entry.Began = 0 // It is the event's time.
	}
	entry.Route = c.number(r)
	c.to.Append(book.AppendEvent(c.to.Spare(), text, &entry, v))
}

// EndEvent is Event for the end of an entry that this era has stated.
func (c *Encoder) EndEvent(now unit.Time, k book.Key, v book.Event) {
	c.date(now)
	c.to.Append(book.AppendEndEvent(c.to.Spare(), k, v))
}

func (c *Encoder) date(now unit.Time) {
	if now != c.era.now {
		c.era.now = now
		c.Word(NoteTime, uint64(now))
	}
}

// Frame returns the frame that refutes a log.
func (r Refutation) Frame() disk.Frame {
	return disk.Frame{Data: book.AppendNote(nil, NoteRefutation, codec.Marshal(&r))}
}

// InPlace returns the frame which says that a start has found the disk in its place, after the last run had ended.
// The log is then complete wherever its folder goes. Like a refutation, the frame has no position.
func InPlace() disk.Frame { return disk.Frame{Data: book.AppendNote(nil, NoteInPlace, nil)} }

// Marked is InPlace for a log that the boot mark has proven. It is complete after a reboot too, even on a disk that is not trusted.
func Marked() disk.Frame { return disk.Frame{Data: book.AppendNote(nil, NoteInPlace, []byte{1})} }

// Refill returns the frame that ends a standby's own log. The leader's frames follow it from a base, and count
// for nothing until their trim has dropped it, together with that log.
func Refill() disk.Frame { return disk.Frame{Data: Erasure().Data} }

// Erasure is Refill for a log that is emptied at once.
func Erasure() disk.Frame {
	return disk.Frame{Base: true, Trim: true, Data: book.AppendNote(nil, NoteErased, nil)}
}
