package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"

	"headroom/internal/lab/rxpeer"
	"headroom/verify/audit/history"
)

const (
	phonesPerEdge = 6
	callSeconds   = 6
	// A phone gives up on a request after this long, so the proxy's next can overtake it.
	phonePatience = 2 * time.Second
	proxyHost     = rxpeer.Host("proxy.test")
)

// WithCalls adds a link for each direction, which the calls ask for more than it has.
func WithCalls(n history.Network) history.Network {
	for _, link := range history.Directions {
		n.Links[link] = history.Link{Capacity: gbps / 5, Thin: true}
		for _, edge := range n.Edges {
			edge.Paths[link] = []string{link}
		}
	}
	return n
}

// proxy is one Rx peer, with a line to each gateway.
type proxy struct {
	*Load
	lines   [2]atomic.Pointer[rxpeer.Peer]
	aborted sync.Map // of Session-Ids
}

// Phone has phones make one call after another through either gateway, until the load ends.
func (l *Load) Phone() {
	p := &proxy{Load: l}
	for g := range Gateways {
		l.every(100*time.Millisecond, func() { p.holdLine(g) })
	}
	for i, edge := range l.network.Edges {
		for n := range phonesPerEdge {
			random := rand.New(rand.NewPCG(uint64(n), uint64(i)))
			l.workers.Go(func() {
				for count := 0; p.rest(random); count++ {
					p.call(history.Exchange{Edge: edge.ID, Session: fmt.Sprintf("%s;%d;%d;%d", proxyHost, i, n, count)}, subscriber(i, n), random)
				}
			})
		}
	}
}

func (p *proxy) rest(random *rand.Rand) bool {
	return p.sleep(time.Duration(random.Int64N(int64(time.Second)))) && !p.stopping.Load()
}

// holdLine answers a gateway's requests for as long as one connection lasts.
func (p *proxy) holdLine(g int) {
	conn, err := net.Dial("tcp", p.access.Rx[Gateways[g]])
	if err != nil {
		return
	}
	line := rxpeer.New(conn, proxyHost)
	defer line.Close()
	defer context.AfterFunc(p.ctx, line.Close)()
	if answer, err := line.Ask(line.CER(rxpeer.Rx)); err != nil || answer.Code() != history.Granted {
		return
	}
	p.lines[g].Store(line)
	defer p.lines[g].Store(nil)
	for request := range line.Requests {
		if request.Header.CommandCode == diam.AbortSession {
			abort := history.Abort{Session: rxpeer.Text(request, avp.SessionID), At: p.Now()}
			p.aborted.Store(abort.Session, true)
			p.note(func(r *history.Record) { r.Aborts = append(r.Aborts, abort) })
		}
		_ = line.Reply(request, history.Granted) // A broken line ends the loop.
	}
}

// call opens a session, and changes its rate until it ends. Some updates are sent again after later ones, and some calls are left to expire.
func (p *proxy) call(x history.Exchange, address string, random *rand.Rand) {
	type update struct {
		kbps    history.Kbps
		request *diam.Message
	}
	draw := func(more ...*diam.AVP) update {
		kbps := []uint32{80, 2000, 9000}[random.IntN(3)]
		more = append(more, rxpeer.Media(1, kbps, kbps), rxpeer.Base(avp.AuthorizationLifetime, datatype.Unsigned32(callSeconds)))
		return update{history.Kbps(kbps), proxyHost.AAR(x.Session, more...)}
	}
	send := func(u update) uint32 {
		x.Kbps, x.Copy = u.kbps, u.request.Header.CommandFlags&diam.RetransmittedFlag != 0
		return p.exchange(x, u.request, random.IntN(len(Gateways)))
	}
	var sent []update
	for open := send(draw(rxpeer.Subscriber(address))) == history.Granted; open && p.rest(random); {
		_, aborted := p.aborted.Load(x.Session)
		switch turn := random.IntN(40); {
		case aborted, turn < 2:
			open = false
		case turn == 2:
			return
		case turn < 10 && len(sent) > 1:
			u := sent[len(sent)-2]
			u.request.Header.CommandFlags |= diam.RetransmittedFlag
			open = send(u) != history.Unknown
		default:
			sent = append(sent, draw())
			open = send(sent[len(sent)-1]) != history.Unknown
		}
	}
	send(update{0, proxyHost.STR(x.Session)})
}

func (p *proxy) exchange(x history.Exchange, request *diam.Message, g int) uint32 {
	line := p.lines[g].Load()
	if line == nil {
		g = 1 - g
		if line = p.lines[g].Load(); line == nil {
			return 0
		}
	}
	x.Gateway, x.Sent = Gateways[g], p.Now()
	await, answered := line.Send(request), make(chan rxpeer.Answer, 1)
	p.workers.Go(func() {
		if answer, err := await(); err == nil {
			answered <- answer
		}
	})
	select {
	case answer := <-answered:
		x.Code, x.Lifetime = answer.Code(), answer.Lifetime()
	case <-time.After(phonePatience):
	}
	x.Done = p.Now()
	p.note(func(r *history.Record) { r.Exchanges = append(r.Exchanges, x) })
	return x.Code
}
