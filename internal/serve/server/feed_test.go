package server

import (
	"testing"

	"headroom/internal/core/call"
)

func TestAWatchersPageIsNotCutShortByAnothersPageSize(t *testing.T) {
	var f feed
	at := func(next uint64, limit int) call.Request {
		return call.Request{After: call.EventCursor{Stream: 1, Next: next}, Limit: limit}
	}
	f.find(at(100, 10))
	f.find(at(110, 10))
	large, isNew := f.find(at(100, call.MaxPageSize))
	if !isNew || large.limit != call.MaxPageSize {
		t.Errorf("it is given a page of %d", large.limit)
	}
	if shared, _ := f.find(at(100, call.MaxPageSize)); shared != large {
		t.Error("a watcher with the same size reads a page of its own")
	}
}
