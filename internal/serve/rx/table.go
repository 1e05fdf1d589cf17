package rx

import (
	"sync"
	"time"

	"headroom/internal/serve/diameter"
	"headroom/internal/serve/intake"
)

const maxJobsPerSession = 16

// table is the sessions of the whole fleet. Each runs its jobs one at a time and in order, and waits for no other.
type table struct {
	boot     Boot
	limit    int
	epoch    time.Time      // Its uptime counts from here.
	tend     func(*session) // This is the job that a session's timer starts.
	overflow intake.SparseLog
	running  sync.WaitGroup

	mu       sync.Mutex
	sessions map[key]*session
	aborting map[uint32]*session   // These are by the identifier of the Abort-Session-Request.
	changed  map[*session]struct{} // The notebook has yet to write these.
	graves   graves
	closed   bool
}

// locked runs f under the table's lock.
func (t *table) locked(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f()
}

func (t *table) stateOf(s *session) state {
	t.mu.Lock()
	defer t.mu.Unlock()
	return s.state
}

func (t *table) count() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.sessions)
}

func (t *table) hasCalls() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range t.sessions {
		if s.isActive() {
			return true
		}
	}
	return false
}

// has reports whether the session of a reservation is in the table, and passes a test.
func (t *table) has(id string, test func(*session) bool) bool {
	k, _, _ := keyIn(id)
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.sessions[k]
	return s != nil && test(s)
}

// submit queues a peer's request, or refuses it.
func (t *table) submit(k key, job func(*session)) *result {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch s := t.open(k); {
	case s == nil:
		return refusal(diameter.TooBusy, "the gateway has its limit of %d sessions", t.limit)
	case len(s.jobs) >= maxJobsPerSession:
		return refusal(diameter.TooBusy, "the session has %d requests waiting", len(s.jobs))
	default:
		s.touched = time.Now()
		t.queue(s, job)
		return nil
	}
}

// close stops the timers, and waits for the jobs.
func (t *table) close() {
	t.locked(func() { t.closed = true })
	t.running.Wait()
}

func (t *table) work(s *session) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(s.jobs) > 0 {
		job := s.jobs[0]
		t.mu.Unlock()
		job(s)
		t.mu.Lock()
		s.jobs = s.jobs[1:]
	}
	s.jobs = nil
	t.schedule(s)
}

func (t *table) wake(s *session) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.closed, t.sessions[s.key] != s:
	case len(s.jobs) > 0: // The last of them sets the timer again.
	case s.canBeForgotten(len(t.sessions) > t.limit/2):
		t.forget(s)
	default:
		t.queue(s, t.tend)
	}
}

// The rest need the lock.

// open returns the session, which it adds if need be, or nil if the table is full.
func (t *table) open(k key) *session {
	s := t.sessions[k]
	switch {
	case s != nil:
	case len(t.sessions) >= t.limit:
		t.overflow.Warn("the Rx sessions do not fit; raise --rx-max-sessions", "limit", t.limit)
	default:
		s = &session{key: k}
		s.timer = time.AfterFunc(remembered, func() { t.wake(s) })
		t.sessions[k] = s
	}
	return s
}

func (t *table) queue(s *session, job func(*session)) {
	s.jobs = append(s.jobs, job)
	if len(s.jobs) == 1 {
		t.running.Go(func() { t.work(s) })
	}
}

// schedule follows every change that is not made by one of the session's jobs.
func (t *table) schedule(s *session) {
	t.changed[s] = struct{}{}
	if len(s.jobs) == 0 {
		s.timer.Reset(s.nextWake())
	}
}

// end marks a session as over, with these debts in place of any others.
func (t *table) end(s *session, owed debts) {
	if s.owed.abort != nil {
		delete(t.aborting, s.owed.abort.id)
	}
	if owed.abort != nil {
		t.aborting[owed.abort.id] = s
	}
	now := time.Now()
	s.ended, s.touched, s.owed, s.due, s.strays, s.unwritten, s.pass = true, now, owed, now, nil, nil, nil
}

func (t *table) forget(s *session) {
	if g := t.graveOf(s); g != (grave{}) {
		t.graves.add(g, t.limit, t.uptimeAt(time.Now()))
	}
	t.changed[s] = struct{}{}
	t.remove(s)
}

func (t *table) remove(s *session) {
	s.timer.Stop()
	if s.owed.abort != nil {
		delete(t.aborting, s.owed.abort.id)
	}
	delete(t.sessions, s.key)
	if s.edge != nil {
		delete(s.edge.sessions, s)
	}
}
