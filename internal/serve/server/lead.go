package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/unit"
	"headroom/internal/serve/directory"
	"headroom/internal/serve/rpc"
)

// Claim is a node's word on whether it leads.
type Claim struct {
	Run        unit.RunNumber // It leads in this one. It is zero if it does not lead.
	HandedOver bool           // The run before that stopped cleanly.
}

// Lead tells a server whether its node leads the edge. The zero Lead says that it does not. It matters only in a pair.
type Lead struct {
	mu      sync.Mutex
	claim   Claim
	changed chan struct{}
	ended   func() // It is called as the node stops leading in a run.
}

// Set takes the node's claim. It must also be called when the plan gives the node another partner.
func (l *Lead) Set(c Claim) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.changed != nil {
		close(l.changed)
	}
	if l.ended != nil && l.claim.Run != 0 && c.Run != l.claim.Run {
		l.ended()
	}
	l.claim, l.changed = c, nil
}

func (l *Lead) atEachEnd(ended func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended = ended
}

func (l *Lead) get() (_ Claim, changed <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return l.claim, l.changed
}

// half is a node's part in a pair.
type half struct {
	backend  Backend
	lead     *Lead
	stopping context.Context
}

// standsBy reports whether calls belong with the other half.
func (h *half) standsBy() bool {
	if _, paired := h.backend.Plan().Partner(h.backend.Self()); !paired {
		return false
	}
	claim, _ := h.lead.get()
	return claim.Run == 0
}

// awaitDeposed reports whether the node has stopped leading before ctx ended.
func (h *half) awaitDeposed(ctx context.Context) bool {
	for {
		_, changed := h.lead.get()
		if h.standsBy() {
			return true
		}
		if wait(ctx, changed) != nil {
			return false
		}
	}
}

// check refuses the calls that the node itself would not, because they need not reach it.
func (h *half) check(path string) error {
	switch path {
	case v1.AdmissionService_BatchStream_FullMethodName, v1.AdmissionService_ListRejections_FullMethodName, v1.RejectionService_ListRefused_FullMethodName:
		if h.standsBy() {
			return api.ErrNotLeader
		}
	}
	return nil
}

// yield puts ErrNotLeader in the place of a refusal that rests on the plan. A half that stands by may be cut off, with
// an old plan, so only the leader refuses a caller's token or subscriber.
func (h *half) yield(path string, refusal error) error {
	if refusal != nil && (isForCallers(path) || path == v1.RejectionService_ListRefused_FullMethodName) && h.standsBy() {
		return api.ErrNotLeader
	}
	return refusal
}

// missedLeader reports whether no operation of a batch has reached a leader. It is then refused as a whole, which a proxy can see.
func missedLeader(m *v1.BatchResponse) bool {
	return len(m.Results) > 0 && !slices.ContainsFunc(m.Results, func(r *v1.Result) bool { return r.GetError().GetReason() != reason.NotLeader.String() })
}

func (h *half) register(s *rpc.Server, r routes) {
	const name = v1.DirectoryService_GetLead_FullMethodName
	s.RegisterUnary(name, func(stream *rpc.Stream) error {
		m := new(v1.GetLeadRequest)
		if err := stream.ReceiveOnly(m); err != nil {
			return err
		}
		answer, err := h.getLead(stream.Context(), m)
		if err != nil {
			return err
		}
		return stream.SendMsg(answer)
	})
	serveUnary(r, name, h.getLead, options)
}

func (h *half) getLead(ctx context.Context, m *v1.GetLeadRequest) (*v1.GetLeadResponse, error) {
	self := h.backend.Self()
	claim, changed := h.lead.get()
	if m.Known != nil && unit.RunNumber(*m.Known) == claim.Run {
		h.hold(ctx, changed)
		claim, _ = h.lead.get()
	}
	if ctx.Err() != nil {
		return nil, cutShort(ctx)
	}
	p := h.backend.Plan()
	answer := &v1.GetLeadResponse{Lead: uint64(claim.Run), HandedOver: claim.HandedOver, Cluster: p.Cluster, Node: directory.Address(p, self)}
	if other, paired := p.Partner(self); paired {
		answer.Partner = directory.Address(p, other)
		if p.EdgeOf(self) == self {
			answer.Node.Standby = directory.Address(p, other)
		} else {
			answer.Partner.Standby = directory.Address(p, self)
		}
	}
	return answer, nil
}

// hold counts a call among those that wait. Like them, it loses its wait if there are too many.
// An edge without a standby holds it until it is given one, so that its callers need not keep asking.
func (h *half) hold(ctx context.Context, changed <-chan struct{}) {
	const idlePart = 0.25 // Such calls leave the rest of the room to those that wait for quota or events.
	waiting := callerOf(ctx).party.waitingLoad
	var timeUp <-chan time.Time
	if _, paired := h.backend.Plan().Partner(h.backend.Self()); paired {
		timeUp = time.After(api.LeadHold)
	} else if !waiting.Below(idlePart) {
		return
	}
	if taken := waiting.Take(callLoad); !taken {
		return
	}
	defer waiting.Add(-callLoad)
	select {
	case <-changed:
	case <-timeUp:
	case <-h.stopping.Done():
	case <-ctx.Done():
	}
}
