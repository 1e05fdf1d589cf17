package export

import (
	"context"
	"math"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// After a change of leader, a replicated stream of nats-server 2.9 can ignore its next thousands of messages, however long they take to come.
// This file uses those up with prods. A prod is a copy of an event with a condition that never holds, so no stream stores it.
// See journal/sending-ahead.md.

const (
	// A flight that has waited for prodAfter has its stream prodded, in rounds that are prodPause apart.
	prodAfter, prodPause = time.Second, 250 * time.Millisecond
	// mostProds is the size of the largest round.
	mostProds = 256
)

// prod goes on until the stream answers anything. Each round waits until the server has read the one before,
// so a dead link gets none, and a thin one no more than it carries in flightSpan.
func (l *natsLine) prod(ctx context.Context, subject string, body []byte) {
	l.prodding.Lock()
	defer l.prodding.Unlock()
	// It has no id, which a replicated stream might note, and then take the event for a repeat. Its answer has no serial number.
	m := &nats.Msg{Subject: subject, Reply: l.inbox + "prod", Data: body, Header: nats.Header{
		jetstream.ExpectedLastSeqHeader: {strconv.FormatInt(math.MaxInt64, 10)}, "Content-Type": {eventMedia},
	}}
	for replies, count := l.replies.Load(), 0; ctx.Err() == nil; {
		took, err := l.round(m, count)
		if err != nil || sleep(ctx, prodPause) != nil || l.replies.Load() != replies {
			return
		}
		count = nextRound(count, took)
	}
}

// round returns how long the server took to read so many prods, and all that was ahead of them.
func (l *natsLine) round(m *nats.Msg, count int) (time.Duration, error) {
	began := time.Now()
	for range count {
		if err := l.PublishMsg(m); err != nil {
			return 0, err
		}
	}
	err := l.FlushTimeout(targetTimeout)
	return time.Since(began), err
}

func nextRound(count int, took time.Duration) int {
	if took > flightSpan/2 {
		return max(count/2, 1)
	}
	return min(max(2*count, 1), mostProds)
}
