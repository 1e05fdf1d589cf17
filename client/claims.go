package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
)

// While a line to a pair is in use, each half holds one question of it, and answers as soon as it gains or loses the lead.
// So the line hears of a takeover from the half that lives, and never has to guess whether the other is dead or slow.
// An edge without a standby holds the question until it is given one.

const (
	// leadTimeout is how long a half may leave that question open.
	leadTimeout = api.LeadHold + 2*time.Second
	// askAloneEvery is for an edge without a standby that does not hold the question.
	askAloneEvery = 30 * time.Second
)

// use is how much a line is needed.
type use struct {
	since    time.Time
	last     atomic.Int64 // The last call began so long after since. It is zero before the first.
	streams  atomic.Int32
	reached  atomic.Bool   // Some call has been answered, so there is somebody to ask.
	refused  chan struct{} // The edge has said that it does not lead, so it has a standby.
	watching atomic.Bool   // Every half that needs watching is known to be watched.
}

func (l *Line) touch() {
	l.use.last.Store(int64(time.Since(l.use.since)) + 1)
	if !l.use.watching.Load() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.startWatching()
	}
}

func (l *Line) noteOutcome(err error) {
	refused := api.IsNotLeader(err)
	if refused {
		select {
		case l.use.refused <- struct{}{}:
		default:
		}
	}
	if !l.use.reached.Load() && (!cutShort(err) || refused) {
		l.use.reached.Store(true)
		l.touch()
	}
}

// Hold has the line go on following the leader until release is called, although no calls begin. It is for a stream.
func (l *Line) Hold() (release func()) {
	l.use.streams.Add(1)
	l.touch()
	return sync.OnceFunc(func() { l.use.streams.Add(-1) })
}

func (l *Line) needsWatching() bool {
	last := time.Duration(l.use.last.Load())
	inUse := l.use.streams.Load() > 0 || last > 0 && time.Since(l.use.since)-last < idleConnection
	mayGainStandby := l.learns && l.use.reached.Load()
	return inUse && (l.paired.Load() || mayGainStandby)
}

// startWatching needs the lock.
func (l *Line) startWatching() {
	needed := l.needsWatching()
	l.use.watching.Store(needed || !l.learns && !l.paired.Load())
	for _, h := range l.halves {
		switch {
		case !needed, h.watched:
		case l.awaitsCall(h):
			l.use.watching.Store(false)
		default:
			h.watched = true
			go l.watch(h)
		}
	}
}

// noteLoss takes the end of a half's connection. An edge with too many closes idle ones, which must not all come back and
// push each other out. So between two calls a line comes back once to a half, which may have restarted, and never to an edge without a standby.
func (l *Line) noteLoss(h *half) {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := l.use.last.Load()
	if !l.paired.Load() || h.lostAfter == last {
		h.leftAfter = last
	}
	h.lostAfter = last
}

// awaitsCall needs the lock.
func (l *Line) awaitsCall(h *half) bool {
	return l.use.streams.Load() == 0 && h.leftAfter == l.use.last.Load()
}

// reconsider ends the watching of a half unless it is still needed, and reports whether it goes on.
func (l *Line) reconsider(h *half) (watched bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.use.watching.Store(false) // This comes first, so that a call which begins now starts the watch again.
	if h.watched = h.open.Err() == nil && l.needsWatching() && !l.awaitsCall(h); !h.watched {
		h.claim.Store(nil)
	}
	return h.watched
}

// questionTime returns the context for one question. That to an edge without a standby lasts while the line is in use.
func (l *Line) questionTime(h *half, alone bool) (context.Context, context.CancelFunc) {
	if !alone {
		return context.WithTimeout(h.open, leadTimeout)
	}
	ctx, cancel := context.WithCancel(h.open)
	go func() {
		defer cancel()
		for awake := true; awake && l.needsWatching(); {
			awake = sleep(ctx, idleConnection)
		}
	}()
	return ctx, cancel
}

func (l *Line) watch(h *half) {
	alone := false // Its last answer named no partner.
	for watched := true; watched; watched = l.reconsider(h) {
		known := h.claim.Load()
		ctx, cancel := l.questionTime(h, alone)
		var header metadata.MD
		ask := func(ctx context.Context) (*v1.GetLeadResponse, error) {
			return v1.NewDirectoryServiceClient(h.conn).GetLead(ctx, &v1.GetLeadRequest{Known: known}, grpc.WaitForReady(true), grpc.Header(&header))
		}
		answer, err := ask(ctx)
		if api.IsWrongEdge(err) && l.knowsItsEdge() { // The subscriber may have moved, and its reservations have not.
			named, _ := l.withEdge(context.WithValue(ctx, noSubscriber{}, true))
			answer, err = ask(named)
		}
		cancel()
		if viaGateway := header.Get(api.EdgeHeader) != nil; viaGateway {
			return // It follows the leader itself, and callers are not to go round it. The half counts as watched for good.
		}
		l.letFirstSpeak(h, answer)
		l.hear(h, answer, err)
		alone = err == nil && answer.Partner == nil
		switch code := status.Code(err); {
		case code == codes.Unavailable && known != nil:
			l.noteLoss(h)
			fallthrough
		case code == codes.Unavailable, code == codes.DeadlineExceeded:
			sleep(h.open, answerGrace)
		case code == codes.Unauthenticated && known != nil: // The token has just been revoked, and the caller may have the next.
		case alone && (known == nil || *known != answer.Lead): // It will hold the next question.
		case answer.GetPartner() == nil: // It may hold too many questions, or will not say.
			select {
			case <-time.After(l.askingPause()):
			case <-l.use.refused:
			case <-h.open.Done():
			}
		case known != nil && *known == answer.Lead: // It may hold too many questions to keep this one.
			sleep(h.open, answerGrace)
		}
	}
}

func (l *Line) askingPause() time.Duration {
	if l.paired.Load() {
		return askEvery
	}
	return askAloneEvery
}

func (h *half) claimed() uint64 {
	if claim := h.claim.Load(); claim != nil {
		return *claim
	}
	return 0
}

// hear takes a half's answer, or why it gave none.
func (l *Line) hear(from *half, answer *v1.GetLeadResponse, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if from.open.Err() != nil || len(l.halves) == 0 {
		from.claim.Store(nil)
		return
	}
	defer l.choose()
	if !cutShort(err) {
		from.refuses, from.wrongEdge = err != nil, api.IsWrongEdge(err)
	}
	if otherCluster := from.node.cluster != "" && from.node.cluster != answer.GetCluster(); answer == nil || otherCluster {
		from.claim.Store(nil)
		return
	}
	from.id, from.url, from.handedOver = answer.GetNode().GetId(), canonical(answer.GetNode().GetUrl()), answer.HandedOver
	from.claim.Store(&answer.Lead)
	if !l.learns {
		return
	}
	if l.identify(from, answer); !l.isStranger(from) {
		_ = l.setHalves(l.halvesAfter(from, answer)) // It fails for an address that may not be sent the token, which is then not used.
	}
}

// halvesAfter adds the partner that an answer names, and drops what the leader no longer names. The addresses that
// the caller gave always stay, since they may be a proxy's.
func (l *Line) halvesAfter(from *half, answer *v1.GetLeadResponse) []*Node {
	nodes := slices.DeleteFunc(l.nodes(), func(n *Node) bool {
		is := func(named *v1.DirectoryNode) bool { return n.ID == named.GetId() && n.URL == canonical(named.GetUrl()) }
		return n.cluster != "" && n != from.node && answer.Lead > 0 && !is(answer.Node) && !is(answer.Partner)
	})
	partner := &Node{ID: answer.Partner.GetId(), URL: canonical(answer.Partner.GetUrl()), cluster: answer.Cluster}
	isKept := func(h *half) bool {
		return slices.Contains(nodes, h.node) && (h.id == partner.ID && h.url == partner.URL || h.node.URL == partner.URL)
	}
	switch {
	case partner.URL == "", partner.cluster == "":
	case from.node.hasTLS() && !partner.hasTLS(): // That would be this machine's loopback, and not the edge's.
	case slices.ContainsFunc(l.halves, isKept):
	case len(nodes) >= mostAddresses:
	default:
		nodes = append(nodes, partner)
	}
	return nodes
}

// mostAddresses are two that the caller gives, and the same two as the edge spells them.
const mostAddresses = 4

// canonical is empty for what is no address.
func canonical(address string) string {
	if u, err := ParseAddress(address); err == nil {
		return u.String()
	}
	return ""
}
