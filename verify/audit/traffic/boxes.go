package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "headroom/api/headroomv1"
	"headroom/verify/audit/history"
)

const (
	boxesPerEdge = 6
	boxTTL       = 2 * time.Second
	// A copy of a call comes at most so late.
	latestCopy = 4 * time.Second
)

// Zap has set-top boxes hold their ids with Ensure until the load ends. They change channel, switch off, and fall silent past their
// expiries. Every other id has two writers, and some calls are sent again later. Where the network has ByHand, they ask for more than it has.
func (l *Load) Zap() {
	for i, edge := range l.network.Edges {
		for n := range boxesPerEdge {
			for writer := range 1 + n%2 {
				to, _ := l.door(edge.ID, (n+writer)*len(l.doors[edge.ID]))
				send := []transport{(*conn).unary, (*conn).overJSON, (*conn).overStream}[(n+writer)%3]
				c := caller{l, to, send, fmt.Sprint(history.Box, n), 2 * time.Second}
				random := rand.New(rand.NewPCG(uint64(i), uint64(2*n+writer)))
				l.workers.Go(func() { c.zap(random) })
			}
		}
	}
}

func (c caller) zap(random *rand.Rand) {
	wish := c.drawWish(random, 1)
	for c.sleep(time.Duration(random.Int64N(int64(boxTTL/4)))) && !c.stopping.Load() {
		if late, copied := time.Duration(random.Int64N(int64(latestCopy))), wish; random.IntN(5) == 0 {
			c.workers.Go(func() {
				if c.sleep(late) && !c.stopping.Load() {
					c.state(copied)
				}
			})
		}
		next := max(wish.Sequence, c.state(wish).Known) + uint64(random.IntN(2)) + 1
		switch turn := random.IntN(20); {
		case turn == 0:
			c.sleep(boxTTL)
		case turn < 3:
			wish = history.Wish{Op: history.Op{Call: history.Release}, Sequence: wish.Sequence}
		case turn < 9, wish.Call == history.Release:
			wish = c.drawWish(random, next)
		}
	}
}

func (c caller) drawWish(random *rand.Rand, sequence uint64) history.Wish {
	op := history.Op{Call: history.Ensure, TTL: boxTTL, Wait: time.Duration(random.IntN(2)) * UsualWait}
	op.Asked = history.Terms{Path: "wide", Kbps: 10 * history.Kbps(1+random.IntN(3)), Group: []string{"", "box-news", "box-sport"}[random.IntN(3)]}
	switch _, byHand := c.network.Links[history.ByHand]; {
	case random.IntN(6) == 0:
		op.Asked.Kbps = 4000 * gbps // No link has that.
	case byHand && random.IntN(2) == 0:
		op.Asked, op.Fallback = history.Terms{Path: history.ByHand, Kbps: 25_000}, 2000
	}
	return history.Wish{Op: op, Sequence: sequence}
}

// state sends a wish once, and records it.
func (c caller) state(w history.Wish) history.Wish {
	if c = c.failedOver(); !c.conn.up() {
		return w
	}
	op := &pb.Operation{Call: &pb.Operation_Release{Release: &pb.ReleaseRequest{Id: c.id, Sequence: w.Sequence}}}
	if w.Call == history.Ensure {
		r := &pb.EnsureRequest{Id: c.id, Sequence: w.Sequence, Path: w.Asked.Path, Group: w.Asked.Group, Ttl: durationpb.New(w.TTL), Wait: durationpb.New(w.Wait)}
		for _, terms := range w.Choices() {
			r.Options = append(r.Options, &pb.Option{Kbps: uint32(terms.Kbps)})
		}
		op.Call = &pb.Operation_Ensure{Ensure: r}
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.timeout)
	defer cancel()
	w.Edge, w.ID, w.Gateway, w.Sent = c.conn.edge, c.id, c.conn.gateway, c.Now()
	result, err := c.send(c.conn, ctx, op)
	if w.Done = c.Now(); err == nil && result.GetOutdated() {
		w.Outcome, w.Known = history.Outdated, result.GetSequence()
	} else {
		c.read(&w.Op, result, err)
	}
	if standing := result.GetStanding(); standing != nil {
		w.Got = c.reservation(w.Edge, standing)
	}
	c.note(func(r *history.Record) { r.Wishes = append(r.Wishes, w) })
	return w
}

func (c *conn) ensure(ctx context.Context, r *pb.EnsureRequest) (*pb.Result, error) {
	answer, err := c.admission.Ensure(ctx, r)
	result, _ := decided(answer, nil)
	if answer != nil {
		result.Outdated, result.Sequence, result.Standing = answer.Outdated, answer.Sequence, answer.Standing
	}
	return result, err
}
