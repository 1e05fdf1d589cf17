package intake

import (
	"log/slog"
	"sync"
	"time"
)

const logEvery = 10 * time.Second

// SparseLog reports one kind of refusal, which clients can cause at any rate. It writes the first at
// once, and then at most one line every ten seconds, with the number of refusals since the last line.
type SparseLog struct {
	Log *slog.Logger

	mu    sync.Mutex
	next  time.Time
	count int
}

// Warn takes what slog.Logger.Warn does.
func (s *SparseLog) Warn(message string, args ...any) {
	if count := s.due(); count > 0 {
		s.Log.Warn(message, append(args, "times", count)...)
	}
}

// due counts one refusal. If a line is due, it returns how many that line stands for.
func (s *SparseLog) due() (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count++
	if now := time.Now(); now.After(s.next) {
		count, s.count, s.next = s.count, 0, now.Add(logEvery)
	}
	return count
}
