package record

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

// A file is the line magic, then gzip of: a line of JSON with the header and the numbers of
// rows, then the requests, reads, moves and refusals as varints. A changed layout takes a new version.
// Version 1 lacks Event.Own, Part.Machine, and a sample's Leading and Timings. Version 2 lacks
// moves, refusals, and a request's fields from Terms on. Version 3 lacks RaiseMicros.
const (
	magic   = "headroom record "
	version = 4
)

// Limits on a record.
const (
	MaxRows        = 200_000_000
	MaxDuration    = 24 * time.Hour
	maxHeaderBytes = 256 << 20
)

type preamble struct {
	Header
	Requests, Reads, Moves, Refusals int
}

// Encode writes the record in its file form.
func (r *Record) Encode(w io.Writer) error {
	if _, err := fmt.Fprintf(w, "%s%d\n", magic, version); err != nil {
		return err
	}
	z, err := gzip.NewWriterLevel(w, gzip.BestSpeed)
	if err != nil {
		return err
	}
	c := &codec{version: version, out: bufio.NewWriterSize(z, 64<<10)}
	if err := json.NewEncoder(c.out).Encode(preamble{r.Header, len(r.Requests), len(r.Reads), len(r.Moves), len(r.Refusals)}); err != nil {
		return err
	}
	for _, row := range r.Requests {
		c.request(&row)
	}
	for _, row := range r.Reads {
		c.read(&row)
	}
	for _, row := range r.Moves {
		c.move(&row)
	}
	for _, row := range r.Refusals {
		c.refusal(&row)
	}
	return errors.Join(c.out.Flush(), z.Close())
}

// Decode reads a record in its file form, and checks that it is whole and makes sense.
func Decode(in io.Reader) (*Record, error) {
	raw := bufio.NewReader(in)
	var found int
	if _, err := fmt.Fscanf(raw, magic+"%d\n", &found); err != nil {
		return nil, errors.New("not a record written by headroom bench or headroom sim")
	}
	if found < 1 || found > version {
		return nil, fmt.Errorf("the record is of version %d, and this program reads up to version %d", found, version)
	}
	r, err := decodeBody(raw, found)
	if err != nil {
		return nil, fmt.Errorf("the record is damaged or incomplete: %w", err)
	}
	return r, nil
}

func decodeBody(raw io.Reader, version int) (*Record, error) {
	z, err := gzip.NewReader(raw)
	if err != nil {
		return nil, err
	}
	var p preamble
	head := json.NewDecoder(io.LimitReader(z, maxHeaderBytes))
	if err := head.Decode(&p); err != nil {
		return nil, err
	}
	if min(p.Requests, p.Reads, p.Moves, p.Refusals) < 0 || max(p.Requests, p.Reads, p.Moves, p.Refusals) > MaxRows {
		return nil, fmt.Errorf("it claims more than %d rows", MaxRows)
	}
	c := &codec{version: version, in: bufio.NewReaderSize(io.MultiReader(head.Buffered(), z), 64<<10)}
	_, c.err = c.in.Discard(len("\n"))
	r := &Record{Header: p.Header}
	r.Requests = decodeRows(c, p.Requests, c.request)
	r.Reads = decodeRows(c, p.Reads, c.read)
	r.Moves = decodeRows(c, p.Moves, c.move)
	r.Refusals = decodeRows(c, p.Refusals, c.refusal)
	if c.err != nil {
		return nil, c.err
	}
	c.release()
	// gzip checks its checksum on reaching the end.
	if _, err := c.in.ReadByte(); !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, errors.New("it does not end after its last row"))
	}
	return r, r.validate()
}

// decodeRows grows its result as rows arrive, so a false count takes little memory.
func decodeRows[T any](c *codec, n int, decode func(*T)) []T {
	const first = 1 << 18 // most parts fit
	var rows []T
	for len(rows) < n && c.err == nil {
		if len(rows) == cap(rows) {
			rows = append(make([]T, 0, min(n, 4*len(rows)+first)), rows...)
		}
		rows = rows[:len(rows)+1]
		decode(&rows[len(rows)-1])
	}
	return rows
}

// codec moves a row's fields in one direction, so that their order is written down once.
type codec struct {
	version int
	out     *bufio.Writer
	in      *bufio.Reader
	err     error

	// Numbers are decoded in the reader's buffer, since taking each byte by a call is most of the work.
	unread []byte
	peeked int

	due, sent time.Duration // of the last request and read, which the next are counted from
}

func (c *codec) request(r *Request) {
	c.instant(&r.Due, c.due)
	c.due = r.Due
	c.instant(&r.TTL, 0)
	c.instant(&r.Hold, 0)
	c.instant(&r.Sent, r.Due)
	c.instant(&r.Answered, r.Sent)
	c.instant(&r.Admitted, r.Answered)
	c.instant(&r.Expires, r.Admitted+r.TTL)
	c.instant(&r.ReleaseSent, r.HoldEnds())
	c.instant(&r.ReleaseAcked, r.ReleaseSent)
	number(c, &r.Rate)
	number(c, &r.Path)
	r.Link++ // NoLink becomes zero
	number(c, &r.Link)
	r.Link--
	number(c, &r.First)
	number(c, &r.Reason)
	number(c, &r.Last)
	c.flag(&r.Retried)
	if c.version < 3 {
		return
	}
	number(c, &r.Terms)
	number(c, &r.RetryMicros)
	number(c, &r.Option)
	c.flag(&r.Protected)
	number(c, &r.Notes)
	if c.version >= 4 {
		number(c, &r.RaiseMicros)
	}
}

func (c *codec) move(m *Move) {
	number(c, &m.Stated)
	c.instant(&m.Heard, m.Stated)
	number(c, &m.Request)
	c.flag(&m.Protected)
	c.flag(&m.Stranded)
}

func (c *codec) refusal(r *Refusal) {
	number(c, &r.At)
	number(c, &r.Request)
	number(c, &r.Outcome)
}

func (c *codec) read(r *Read) {
	c.instant(&r.Sent, c.sent)
	c.sent = r.Sent
	c.instant(&r.Answered, r.Sent)
	number(c, &r.Request)
	number(c, &r.Outcome)
	c.flag(&r.Unconfirmed)
	c.flag(&r.Altered)
}

// instant codes a time by its distance from one that is usually near. Overflow cancels out.
func (c *codec) instant(t *time.Duration, near time.Duration) {
	never := *t == Never
	if c.flag(&never); never {
		*t = Never
		return
	}
	d := *t - near
	number(c, &d)
	*t = near + d
}

func (c *codec) flag(b *bool) {
	var n uint8
	if *b {
		n = 1
	}
	number(c, &n)
	*b = n != 0
}

func number[T ~int64 | ~uint32 | ~uint8](c *codec, n *T) {
	if c.out != nil {
		_, _ = c.out.Write(binary.AppendVarint(c.out.AvailableBuffer(), int64(*n))) // Flush reports an error
		return
	}
	v, size := binary.Varint(c.unread)
	if size <= 0 {
		v, size = c.refill()
	}
	*n, c.unread = T(v), c.unread[size:]
}

// refill reads on, and decodes the number that had been cut short.
func (c *codec) refill() (v int64, size int) {
	if c.err != nil {
		return 0, 0
	}
	c.release()
	// An error that comes with enough bytes is met again after the last row.
	var err error
	c.unread, err = c.in.Peek(c.in.Size())
	c.peeked = len(c.unread)
	if v, size = binary.Varint(c.unread); size <= 0 {
		c.err = cmp.Or(err, errors.New("a number is too large"))
		return 0, 0
	}
	return v, size
}

// release moves the reader past what has been decoded.
func (c *codec) release() {
	_, _ = c.in.Discard(c.peeked - len(c.unread)) // they are in its buffer
	c.unread, c.peeked = nil, 0
}
