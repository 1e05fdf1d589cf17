package operator

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/serve/access"
)

// smallFleet is as many nodes as an edge deals with itself, where steward machines could. Beyond it the books of all
// stewards, or a connection to every node, would be much of an edge's memory.
const smallFleet = 128

// relayed is an operator's call that an edge passes to a steward machine.
type relayed struct {
	Method  string `pb:"1"`
	Request []byte `pb:"2"`
}

func (s *Service) leavesToMachines(p *plan.Plan) bool {
	return len(p.Nodes) > smallFleet && !p.Nodes[s.node.Self()].StewardMachine && p.HasStewardMachines()
}

func (s *Service) errNoMachine(p *plan.Plan) error {
	return reason.Unavailable.Errorf("edge %q leaves this to the steward machines, and none answers it; start one, on a new folder if need be", nodeName(p, s.node.Self()))
}

// Front returns one of the service's methods as callers are to get it. On an edge of a large fleet, a steward
// machine does the work if one answers. So it does for an admin's call to any edge that has no authority.
func Front[Q, A any](s *Service, name string, method func(context.Context, *Q) (*A, error)) func(context.Context, *Q) (*A, error) {
	return func(ctx context.Context, request *Q) (*A, error) {
		p := s.node.Plan()
		lacksAuthority := !isStatus(name) && !p.HasAuthority(s.node.Self())
		if !s.leavesToMachines(p) && !lacksAuthority || s.isAboutItself(p, request) {
			return method(ctx, request)
		}
		machine, found := s.findMachine(ctx, p)
		if !found && lacksAuthority && name == v1.AdminService_EndFences_FullMethodName { // No steward would believe it.
			return nil, s.errNoMachine(p)
		}
		if !found {
			return method(ctx, request)
		}
		answer := new(A)
		return answer, s.relay(ctx, machine, name, any(request).(proto.Message), any(answer).(proto.Message))
	}
}

func (s *Service) isAboutItself(p *plan.Plan, request any) bool {
	r, ok := request.(*v1.GetEdgeRequest)
	return ok && (r.Id == "" || r.Id == p.Nodes[s.node.Self()].Name)
}

// findMachine returns the steward machine that last served this edge, or else the first of a few others to answer.
// One whose plan is older than this edge's comes last.
func (s *Service) findMachine(ctx context.Context, p *plan.Plan) (machine unit.NodeID, found bool) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	c := s.newCanvass(p, question{Topic: topicNode}, reachSample+1)
	others := crossSection(p, p.Hosts())
	c.queue = []unit.NodeID{others[int(s.node.Self())%len(others)]}
	if last := s.machine.Load(); last != nil {
		c.queue[0] = *last
	}
	impatient := time.After(waveDelay)
	for turns := c.turns(); turns != nil || c.open > 0 || others != nil; turns = c.turns() {
		if turns == nil && c.open == 0 {
			c.queue, others = others, nil
			continue
		}
		select {
		case turns <- struct{}{}:
			c.askNext(ctx)
		case h := <-c.replies:
			if c.note(h); h.err != nil {
				continue
			}
			if machine, found = h.from, true; !p.Rank().After(h.Rank) {
				s.machine.Store(&h.from)
				return machine, true
			}
		case <-impatient:
			c.queue, others = append(c.queue, others...), nil
		case <-ctx.Done():
			return machine, found
		}
	}
	return machine, found
}

func (s *Service) relay(ctx context.Context, machine unit.NodeID, method string, request, answer proto.Message) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	patience := relayedOrderTimeout
	if isStatus(method) {
		patience = changeTimeout
	}
	r, err := s.askWithin(ctx, patience, machine, question{Topic: topicRelayed, Relayed: &relayed{method, encoded}, Token: tokenOf(ctx)})
	if err != nil {
		return err
	}
	s.Pause()
	return proto.Unmarshal(r.Answer, answer)
}

// relayedOrderTimeout is as long as a node serves any peer's call.
const relayedOrderTimeout = time.Minute

func isStatus(method string) bool {
	return strings.HasPrefix(method, "/"+v1.StatusService_ServiceDesc.ServiceName+"/")
}

// serveRelayed holds an operator's call to its rule again, since the node that passes it on may be a thief's.
func (s *Service) serveRelayed(ctx context.Context, q question) (reply, error) {
	if q.Relayed == nil {
		return reply{}, reason.InvalidRequest.New("no call was given")
	}
	service := v1.StatusService_ServiceDesc
	if !isStatus(q.Relayed.Method) {
		rule, _ := access.Of(q.Relayed.Method)
		if service = v1.AdminService_ServiceDesc; !rule.Allows(new(s.tokens(q.Token))) {
			return reply{}, ErrNotAdmin
		}
	}
	i := slices.IndexFunc(service.Methods, func(m grpc.MethodDesc) bool { return q.Relayed.Method == "/"+service.ServiceName+"/"+m.MethodName })
	if i < 0 {
		return reply{}, reason.NotSupported.Errorf("unknown method %.128q", q.Relayed.Method)
	}
	decode := func(request any) error { return proto.Unmarshal(q.Relayed.Request, request.(proto.Message)) }
	answer, err := service.Methods[i].Handler(s, WithToken(ctx, q.Token), decode, nil)
	if err != nil {
		return reply{}, err
	}
	encoded, err := proto.Marshal(answer.(proto.Message))
	return reply{Answer: encoded}, err
}
