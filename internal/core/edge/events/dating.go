package events

import (
	"slices"
	"sort"
	"time"

	"headroom/internal/core/clock"
	"headroom/internal/core/edge/record"
)

// Until its clock is trusted, as after a reboot, an edge logs a time that is only a lower bound, since a replay ends reservations by it.
// Readers are shown the edge's best guess instead, and are told that it is one.

// Every base of the log lists the datings, as it does the streams. A start takes two at most, unless the wall clock leaps.
const mostDatings = 256

// Date says how sure the next event's time is. It returns the note for the log, if that is news.
func (h *History) Date(unsure bool, later time.Duration) *record.Events {
	var last record.Dating
	if len(h.datings) > 0 {
		last = h.datings[len(h.datings)-1]
	}
	if last.Unsure == unsure && last.Later <= later && later-last.Later < clock.Tolerance {
		return nil
	}
	later = max(later-clock.Accuracy, 0) // So a sound wall clock dates no event after those that follow it.
	h.datings = append(slices.Clip(h.datings[max(len(h.datings)+1-mostDatings, 0):]), record.Dating{First: h.Next, Unsure: unsure, Later: later})
	return new(h.Note())
}

func (h *History) datingOf(number uint64) record.Dating {
	if i := sort.Search(len(h.datings), func(i int) bool { return h.datings[i].First > number }); i > 0 {
		return h.datings[i-1]
	}
	return record.Dating{}
}
