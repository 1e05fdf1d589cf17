package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"

	"headroom/api"
	v1 "headroom/api/headroomv1"
)

// An address that the caller gave may pass to a node of another edge, whose claims say nothing of this one's lead.
// So a line notes which edge it is for, and gives no call to a stranger while any other half is left.

// firstAddressLead is how long the caller's first address has to say which edge is meant, before another may.
const firstAddressLead = 250 * time.Millisecond

// edgeNames has the id of an edge. An answer of feature version 8 may leave two, of which it is one. It is empty for none.
type edgeNames []string

func edgeIn(answer *v1.GetLeadResponse) edgeNames {
	switch node, partner := answer.GetNode(), answer.GetPartner(); {
	case partner == nil && answer.GetLead() == 0: // It may be a standby that has been removed.
		return nil
	case partner == nil, node.GetStandby() != nil:
		return edgeNames{node.GetId()}
	case partner.Standby != nil:
		return edgeNames{partner.Id}
	default:
		return edgeNames{node.GetId(), partner.Id}
	}
}

// isStranger needs the lock.
func (l *Line) isStranger(h *half) bool {
	return h.wrongEdge || len(h.edge) > 0 && !slices.ContainsFunc(h.edge, func(id string) bool { return slices.Contains(l.edge, id) })
}

func (l *Line) knowsItsEdge() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.edge != nil
}

// naming has a call name the line's edge if it goes to a given address that has yet to say who is there, as after a time without calls.
// So does one that leaves its subscriber out, which any edge would take.
func (l *Line) naming(ctx context.Context, lead *Lead) (_ context.Context, named bool) {
	unsure := l.vague && !lead.Confirmed() && l.paired.Load() && lead.half.node.ID == ""
	if !unsure && (l.vague || ctx.Value(noSubscriber{}) == nil) {
		return ctx, false
	}
	return l.withEdge(ctx)
}

// withEdge names the line's edge, if it knows that and nothing else names one.
func (l *Line) withEdge(ctx context.Context) (_ context.Context, named bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if own, _ := metadata.FromOutgoingContext(ctx); !l.unnamed || len(l.edge) != 1 || len(own.Get(api.EdgeHeader)) > 0 {
		return ctx, false
	}
	return metadata.AppendToOutgoingContext(ctx, api.EdgeHeader, l.edge[0]), true
}

// speaksForFirst reports whether an answer is about the edge at the caller's first address. It needs the lock.
func (l *Line) speaksForFirst(from *half, answer *v1.GetLeadResponse) bool {
	return from == l.halves[0] || canonical(answer.GetPartner().GetUrl()) == l.halves[0].node.URL
}

// letFirstSpeak holds back an answer that would have the line guess its edge.
func (l *Line) letFirstSpeak(from *half, answer *v1.GetLeadResponse) {
	l.mu.Lock()
	guess := l.learns && l.edge == nil && answer != nil && len(l.halves) > 0 && !l.speaksForFirst(from, answer)
	l.mu.Unlock()
	if guess {
		sleep(from.open, firstAddressLead)
	}
}

// identify takes the edge that a half speaks for. The line's own is settled by the first word about the caller's first address,
// and changes only once no half is left of it. It needs the lock.
func (l *Line) identify(from *half, answer *v1.GetLeadResponse) {
	edge := edgeIn(answer)
	if edge == nil {
		return
	}
	from.edge = edge
	first, noneLeft := l.speaksForFirst(from, answer), !slices.ContainsFunc(l.halves, func(h *half) bool { return !l.isStranger(h) })
	if l.edge == nil || noneLeft || first && !l.settled {
		l.edge, l.settled = edge, first
	}
}
