package steady

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

const (
	placing = 3 * time.Second  // The standing sessions come within this time.
	settles = 15 * time.Second // Promise 5 allows so long.
	counted = 30 * time.Second

	syncsWithin = time.Millisecond
)

// Result is what came of the requests that were sent once demand had settled.
type Result struct {
	Owed     int      // So many had room, on a path with no link or limit that was thin or 95% reserved.
	Rejects  []Reject // These of them were rejected.
	Requests int      // This counts the others too.
	Messages int      // So many reports and statements were sent meanwhile.
}

// Reject is a false one.
type Reject struct {
	At     time.Duration
	Edge   unit.NodeID
	Rate   unit.Kbps
	Reason call.Reason
	Link   string
	Fill   float64 // of that link, or of the viewers' limit on it
}

type player struct {
	*world.World
	Case
	Result
	net     *topology.Topology
	began   time.Duration
	tickets call.Ticket
	waiting map[call.Ticket]func(*call.Answer)
	// By link, so much is reserved by the viewers' class, and by all. A reservation counts from its answer to its release.
	viewed, reserved []unit.Kbps
	err              error
}

// Play runs a case. It fails if the cluster does not start, or overbooks a link.
func Play(c Case) (Result, error) {
	net, standing := c.network()
	p := &player{Case: c, net: net, waiting: map[call.Ticket]func(*call.Answer){}}
	p.viewed, p.reserved = make([]unit.Kbps, len(net.Links)), make([]unit.Kbps, len(net.Links))
	if err := p.start(); err != nil {
		return Result{}, err
	}
	p.began = p.Now()
	for i := range c.Edges {
		edge := unit.NodeID(i)
		p.seat(p.source(edge, corePath, c.Viewers), standing[core]/unit.Kbps(c.Edges))
		if c.Uplink > 0 {
			p.seat(p.source(edge, uplinkPath, c.Viewers), standing[firstUplink+unit.LinkID(i)])
		}
		p.source(edge, viewersPath, c.Viewers).begin(c.Viewers.PerSecond * c.Viewers.share(i, c.Edges))
		if c.Crowd.PerSecond > 0 && i >= c.Edges/2 {
			p.source(edge, crowdPath, c.Crowd).begin(c.Crowd.PerSecond / float64(c.Edges-c.Edges/2))
		}
		if c.Limit > 0 {
			calls := p.source(edge, viewersPath, Callers{Sizes: "calls", Hold: time.Second})
			calls.class = callersClass
			calls.begin(0.5)
		}
	}
	p.Run(placing + settles + counted)
	return p.Result, p.err
}

func (p *player) start() error {
	const sync = 400 * time.Microsecond
	founded, hop := placement.Found(p.net, "simulated"), (p.Refill-sync)/4
	p.World = world.New(world.Config{
		Seed: p.Seed, Sync: world.Span{Min: sync}, BackupSync: world.Span{Min: time.Second}, Forgetful: true,
		Open: func(b world.Boot) (world.Process, error) { return node.Open(b.Config(founded), b.Env, b.Logs, b.Now) },
		Answered: func(_ *world.Machine, t call.Ticket, a *call.Answer) {
			if then := p.waiting[t]; then != nil {
				delete(p.waiting, t)
				then(a)
			}
		},
		Received: func(_ *world.Machine, _ unit.NodeID, m wire.Message) {
			switch m.(type) {
			case *wire.Report, *wire.Statement:
				if p.settled() {
					p.Messages++
				}
			}
		},
	})
	p.Net.Hop, p.Net.Ordered = world.Span{Min: hop * 9 / 10, Max: hop * 11 / 10}, true
	for range founded.Nodes {
		p.Add()
	}
	for _, m := range p.Machines {
		if err := m.Start(); err != nil {
			return err
		}
	}
	waits := func(m *world.Machine) bool { return m.Process.(*node.Node).Edge().Waiting != "" }
	if !p.Await(time.Minute, time.Second, func() bool { return !slices.ContainsFunc(p.Machines, waits) }) {
		return errors.New("the cluster does not start")
	}
	return nil
}

func (p *player) settled() bool { return p.began > 0 && p.Now() > p.began+placing+settles }

// send has then take the answer, unless it is nil.
func (p *player) send(edge unit.NodeID, r call.Request, then func(*call.Answer)) {
	p.tickets++
	m, t := p.Machines[edge], p.tickets
	if then != nil {
		p.waiting[t] = then
	}
	m.Ask(func() { m.Process.Submit(t, &r) })
}

// room is what the viewers' class may hold of a link.
func (p *player) room(link unit.LinkID) unit.Kbps {
	if p.Limit == 0 {
		return p.net.Links[link].Capacity
	}
	return p.Limit.Of(p.net.Links[link].Capacity)
}

// source is some callers at one edge. It has dice of its own, so that all builds get much the same requests.
type source struct {
	*player
	dice
	Callers
	edge  unit.NodeID
	path  topology.Path
	class string
}

func (p *player) source(edge unit.NodeID, path string, c Callers) *source {
	paths := p.net.Edges[edge].Paths
	p.tickets++
	s := &source{player: p, dice: dice{rand.New(rand.NewPCG(p.Seed, uint64(p.tickets)))}, Callers: c, edge: edge}
	s.path = paths[slices.IndexFunc(paths, func(x topology.Path) bool { return x.Name == path })]
	if p.Limit > 0 {
		s.class = viewersClass
	}
	return s
}

func (s *source) about(mean time.Duration) time.Duration {
	return time.Duration(s.ExpFloat64() * float64(mean))
}

func (s *source) upTo(most time.Duration) time.Duration { return time.Duration(s.Int64N(int64(most))) }

func (s *source) request() call.Request {
	s.tickets++
	r := call.Request{Op: call.Reserve, ID: strconv.Itoa(int(s.tickets)), Path: s.path.Name, Rate: pick(s.dice, mixes[s.Sizes]...), TTL: shortTTL / 2, Class: s.class}
	if s.chance(s.Films) && s.class != callersClass {
		r.TTL = filmTTL
	}
	return r
}

// seat places sessions that stand throughout.
func (p *player) seat(s *source, amount unit.Kbps) {
	for r := s.request(); r.Rate <= amount; r = s.request() {
		amount -= r.Rate
		s.place(r, filmTTL)
	}
}

func (s *source) place(r call.Request, hold time.Duration) {
	r.Wait = time.Second
	s.After(s.upTo(placing), func() { s.reserve(r, hold, false, false) })
}

// begin places what would stand by now, and has so many more requests come in each second.
func (s *source) begin(perSecond float64) {
	for range min(int(perSecond*s.Hold.Seconds()), 10_000) {
		if s.path.Name != crowdPath {
			s.place(s.request(), s.about(s.Hold))
		}
	}
	gap := time.Duration(float64(time.Second) / (perSecond * (1 - s.Zaps) * (1 - s.Clumps)))
	var next func()
	next = func() {
		for after := time.Duration(0); ; after += s.upTo(clumpGap) {
			if s.come(after); !s.chance(s.Clumps) {
				break
			}
		}
		s.After(s.about(gap), next)
	}
	s.After(s.upTo(placing), next)
}

// come schedules one caller, and the requests that follow its releases.
func (s *source) come(after time.Duration) {
	r, hold := s.request(), s.about(s.Hold)
	if s.chance(s.Waits) {
		r.Wait = 200 * time.Millisecond
	}
	if s.chance(s.Hints) {
		s.After(after, func() {
			s.send(s.edge, call.Request{Op: call.Hint, ID: r.ID, Path: r.Path, Rate: r.Rate, Class: r.Class}, nil)
		})
		after += s.Lead/4 + s.upTo(s.Lead*3/4)
	}
	s.After(after, func() { s.reserve(r, hold, true, s.Retries) })
	if s.chance(s.Zaps) {
		s.After(after+hold+s.upTo(5*time.Millisecond), func() { s.come(0) })
	}
}

// owed reports whether promise 5 is to hold for a request now.
func (s *source) owed(rate unit.Kbps) bool {
	open := func(used, capacity unit.Kbps) bool {
		return float64(used) < topology.PromisedFill*float64(capacity) && used+rate <= capacity
	}
	return !slices.ContainsFunc(s.path.Links, func(l unit.LinkID) bool {
		return l == small || !open(s.reserved[l], s.net.Links[l].Capacity) || s.class != callersClass && !open(s.viewed[l], s.room(l))
	})
}

// reserve sends a request, which is released so long after that.
func (s *source) reserve(r call.Request, hold time.Duration, first, retry bool) {
	ends, counts := s.Now()+hold, first && s.settled()
	owed := counts && s.owed(r.Rate)
	s.send(s.edge, r, func(a *call.Answer) {
		if counts {
			s.Requests++
		}
		if owed {
			answer := *a // The node may use it again.
			s.After(syncsWithin, func() { s.judge(r, &answer) })
		}
		switch {
		case a.Outcome == call.OK:
			s.charge(r.Rate)
			s.After(max(ends-s.Now(), 2*syncsWithin), func() {
				s.charge(-r.Rate)
				s.send(s.edge, call.Request{Op: call.Release, ID: r.ID}, nil)
			})
		case a.Outcome != call.Rejected:
			s.err = fmt.Errorf("%+v is answered %+v", r, a)
		case retry && a.Reason == call.QuotaOnItsWay:
			s.After(a.RetryAfter, func() { s.reserve(r, hold, false, false) })
		}
	})
}

// judge comes a moment after the answer, since a rejection can overtake the answer to an admit that has filled the link.
func (s *source) judge(r call.Request, a *call.Answer) {
	if s.Owed++; a.Outcome == call.Rejected && s.owed(r.Rate) {
		link := unit.LinkID(max(slices.IndexFunc(s.net.Links, func(l topology.Link) bool { return l.ID == a.Link }), 0))
		s.Rejects = append(s.Rejects, Reject{s.Now() - s.began, s.edge, r.Rate, a.Reason, a.Link, float64(s.viewed[link]) / float64(s.room(link))})
	}
}

func (s *source) charge(more unit.Kbps) {
	for _, l := range s.path.Links {
		if s.reserved[l] += more; s.class != callersClass {
			s.viewed[l] += more
		}
		if s.reserved[l] > s.net.Links[l].Capacity || s.viewed[l] > s.room(l) {
			s.err = fmt.Errorf("%s is overbooked", s.net.Links[l].ID)
		}
	}
}
