package server

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"headroom/internal/host/socket"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/message"
)

// background is the port's one way to do work that grows with readers or with what they read. Such work calls
// pause before each slice of about a tenth of a millisecond. Slices go one at a time, each after every connection
// has been heard, and on one core also after the admits that are under way. See journal/readers.md.
type background struct {
	slices   *socket.Slicer
	admits   socket.Foreground
	deciding atomic.Int64

	decided   atomic.Bool // There has been a decision since the last page.
	mu        sync.Mutex
	busyUntil time.Time
}

// readers is one party's background work. The parties take the slices in turn.
type readers struct {
	background *background
	line       intake.Line
	encoding   sync.Mutex
	nextPage   time.Time // The background's lock guards it.
}

// Slices do not help against the collector, which a reader in a tight loop sets off dozens of times a second.
// So while an edge has callers, each item that is listed puts off its party's next page by about four times its cost.
const (
	binaryItemTime = 5 * time.Microsecond
	jsonItemTime   = 30 * time.Microsecond
	busySpell      = time.Second
)

func newBackground() (*background, error) {
	b := new(background)
	var err error
	b.slices, err = socket.NewSlicer(&b.admits, 1)
	return b, err
}

func (b *background) newReaders() *readers { return &readers{background: b, line: intake.NewLine()} }

func (r *readers) pause() {
	r.line.Enter()
	defer r.line.Leave()
	r.background.slices.Wait()
}

func (r *readers) json(m proto.Message) ([]byte, error) {
	return message.LongJSON(m, r.pause, &r.encoding)
}

// listed counts a page against the readers' share of the core, and returns how long it must be held back.
func (r *readers) listed(items int, asJSON bool) time.Duration {
	b := r.background
	b.mu.Lock()
	defer b.mu.Unlock()
	now, each := time.Now(), binaryItemTime
	if asJSON {
		each = jsonItemTime
	}
	if b.decided.Swap(false) {
		b.busyUntil = now.Add(busySpell)
	}
	if now.After(b.busyUntil) {
		return 0
	}
	wait := max(0, r.nextPage.Sub(now))
	r.nextPage = now.Add(wait + time.Duration(items)*each)
	return wait
}

// beginDeciding says that a caller waits for a decision, until the matching endDeciding.
func (b *background) beginDeciding() {
	b.deciding.Add(1)
	b.decided.Store(true)
	b.admits.Begin()
}

func (b *background) endDeciding() {
	if b.deciding.Add(-1) == 0 {
		b.admits.End()
	}
}
