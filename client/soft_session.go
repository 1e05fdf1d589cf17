package client

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/internal/host/stopwatch"
)

// ErrNotHeld says that an id has other terms than its SoftSession wishes, as after an operator's Modify.
var ErrNotHeld = errors.New("the id does not hold the wish")

// SoftStatus says what may flow now. If Playing is nil, nothing may. Its messages must not be modified.
type SoftStatus struct {
	Playing     *v1.EnsureRequest
	Reservation *v1.Reservation // It shows the option that was taken. It is nil if only advice lets the wish play.
	Advice      *v1.Rejection   // The edge would have rejected the wish, but does not enforce that.
	// Err is why a wish has failed, or been lost: a *RejectedError, an *OutdatedError, ErrNotHeld or a gRPC status error.
	Err    error
	Trying bool // The session is asking for a wish, and another status will follow.
}

// SoftOptions are a SoftSession's settings.
type SoftOptions struct {
	TTL      time.Duration // The default is 90 s.
	Patience time.Duration // A new wish is asked for until this is over. The default is 5 s.
}

// SoftSession keeps the latest wish of one screen reserved, with Ensure. It follows the same rules as the
// sessions of the Python and TypeScript clients, which docs/coding/clients.md gives.
// Use a Session instead where an ended id must never come back, or to renew thousands of reservations in batches.
type SoftSession struct {
	client   *Client
	id       string
	options  SoftOptions
	onChange func(SoftStatus)
	wake     chan struct{}
	ended    chan struct{}

	mu     sync.Mutex
	latest *v1.EnsureRequest // It has yet to be taken up.
	closed bool

	// The rest is the goroutine's.
	status    SoftStatus
	played    *v1.EnsureRequest // A change that fails goes back to this.
	sequence  uint64
	ours      bool              // The id may be live by this session's doing,
	asked     *v1.EnsureRequest // for this wish.
	heldUntil time.Time         // An answer has shown that it is, for so long
	edge      string            // and at this edge, if a gateway says which.
	missed    bool              // The last renewal has failed there, so the next tries the edge that serves the subscriber now.
	former    *v1.EnsureRequest // This wish had another holder. A late call or a lost disk may bring it back.
	unwished  bool              // The last answer showed the id as live with other terms, which the call has renewed.
}

// NewSoftSession begins a session that wishes nothing yet. It calls onChange from its own goroutine, before
// the next call to the edge, so that must stop the stream and return quickly. It must not call Release.
func (c *Client) NewSoftSession(id string, onChange func(SoftStatus), o SoftOptions) *SoftSession {
	o.TTL, o.Patience = cmp.Or(o.TTL, 90*time.Second), cmp.Or(o.Patience, 5*time.Second)
	s := &SoftSession{client: c, id: id, options: o, onChange: onChange, wake: make(chan struct{}, 1), ended: make(chan struct{})}
	go s.run()
	return s
}

// Tune states a new wish, and returns at once. The last one wins. The session sets the id, sequence, ttl and wait.
// It does nothing after Release.
func (s *SoftSession) Tune(wish *v1.EnsureRequest) {
	s.interrupt(func() { s.latest = cmp.Or(proto.CloneOf(wish), new(v1.EnsureRequest)) })
}

// Release stops the stream, and ends the session. If the edge cannot be told within the patience, the reservation expires.
func (s *SoftSession) Release() {
	s.interrupt(func() { s.closed = true })
	<-s.ended
}

func (s *SoftSession) interrupt(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *SoftSession) interrupted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.closed || s.latest != nil
}

// next waits for a wish. It returns nil once the session is released.
func (s *SoftSession) next() (wish *v1.EnsureRequest) {
	for !s.interrupted() {
		<-s.wake
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		wish, s.latest = s.latest, nil
	}
	return wish
}

func (s *SoftSession) run() {
	defer close(s.ended)
	for wish := s.next(); wish != nil; wish = s.next() {
		var err error
		for wish != nil && !s.interrupted() {
			s.report(SoftStatus{Err: err, Trying: true})
			if err = s.keep(wish); err == nil {
				break
			}
			if s.status.Playing != nil || s.played == wish || isOver(err) {
				s.played = nil
			}
			wish = s.played
		}
		if err != nil {
			if s.status.Playing == nil { // The caller may answer the error with another wish, and would do so each time.
				s.dropUnwished()
			}
			s.report(SoftStatus{Err: err})
			s.dropUnwished()
		}
	}
	if s.status.Playing != nil || s.status.Trying {
		s.report(SoftStatus{})
	}
	for end := stopwatch.Now().Add(s.options.Patience); s.ours && stopwatch.Now().Before(end) && mayPass(s.sendRelease()); {
		time.Sleep(s.timeout() / 8)
	}
}

func (s *SoftSession) play(status SoftStatus) {
	s.played = status.Playing
	was, is := s.status.Reservation, status.Reservation
	if s.status.Playing == nil || s.status.Advice.GetReason() != status.Advice.GetReason() ||
		was.GetPath() != is.GetPath() || was.GetGroup() != is.GetGroup() || was.GetKbps() != is.GetKbps() {
		s.report(status)
	}
}

func (s *SoftSession) report(status SoftStatus) {
	s.status = status
	s.onChange(status)
}

func sameHolder(a, b *v1.EnsureRequest) bool {
	return a.Class == b.Class && a.Owner == b.Owner && a.Tenant == b.Tenant
}

// mayBeFor reports whether an unanswered request for a wish may have made a reservation. Either may be nil.
func mayBeFor(held *v1.Reservation, wish *v1.EnsureRequest) bool {
	return held != nil && wish != nil && held.Owner == wish.Owner && coveredRate(held, wish) > 0
}

// coveredRate is the highest rate of a wish's options that a reservation has room for, or zero.
func coveredRate(held *v1.Reservation, wish *v1.EnsureRequest) (rate uint32) {
	options := wish.Options
	if len(options) == 0 {
		options = []*v1.Option{{}}
	}
	for _, o := range options {
		path, links, kbps := o.GetPath(), o.GetLinks(), cmp.Or(o.GetKbps(), wish.Kbps)
		if path == "" && len(links) == 0 {
			path, links = wish.Path, wish.Links
		}
		sameLinks := slices.Equal(slices.Sorted(slices.Values(links)), slices.Sorted(slices.Values(held.GetLinks())))
		if (path != "" && held.GetPath() == path || path == "" && sameLinks) && held.GetGroup() == cmp.Or(o.GetGroup(), wish.Group) && held.GetKbps() >= kbps {
			rate = max(rate, kbps)
		}
	}
	return rate
}
