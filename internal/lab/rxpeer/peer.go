// Package rxpeer plays a SIP proxy's side of Diameter Rx, for tests and benchmarks. It shares no code with the gateway's side.
package rxpeer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/dict"
)

// ErrClosed says that the connection ended before the answer came.
var ErrClosed = errors.New("the Rx connection has ended")

// Peer is one connection to a gateway. It is safe for concurrent use.
type Peer struct {
	Host
	// Requests are the gateway's own, which the user answers with Reply. It is closed when the connection ends.
	Requests chan *diam.Message

	conn    net.Conn
	lastHop atomic.Uint32
	mu      sync.Mutex
	waiting map[uint32]chan Answer // This is nil once the connection has ended.
}

// New takes a connection over. Its first request should be CER.
func New(conn net.Conn, host Host) *Peer {
	p := &Peer{Host: host, conn: conn, Requests: make(chan *diam.Message, 1<<14), waiting: map[uint32]chan Answer{}}
	go p.read()
	return p
}

// Close hangs up with no farewell.
func (p *Peer) Close() { _ = p.conn.Close() }

func (p *Peer) read() {
	for in := bufio.NewReaderSize(p.conn, 64<<10); ; {
		m, err := diam.ReadMessage(in, dict.Default)
		if err != nil && !strings.Contains(err.Error(), "AVPs: {Failed-AVP") { // What was wrong in a request is still wrong when it comes back.
			break
		}
		if m.Header.CommandFlags&diam.RequestFlag != 0 {
			p.Requests <- m
			continue
		}
		p.mu.Lock()
		if asker := p.waiting[m.Header.HopByHopID]; asker != nil {
			delete(p.waiting, m.Header.HopByHopID)
			asker <- Answer{m}
		}
		p.mu.Unlock()
	}
	p.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, asker := range p.waiting {
		close(asker)
	}
	p.waiting = nil
	close(p.Requests)
}

// Ask sends a request, and waits for its answer. Asking the same again is a retransmission.
func (p *Peer) Ask(request *diam.Message) (Answer, error) { return p.Send(request)() }

// Send is Ask, but leaves the waiting to its result.
func (p *Peer) Send(request *diam.Message) (await func() (Answer, error)) {
	frame, err := request.Serialize()
	if err != nil {
		return func() (Answer, error) { return Answer{}, err }
	}
	return p.SendBytes(frame)
}

// SendBytes is Send for a request that is encoded, perhaps wrongly. It sets the Hop-by-Hop Identifier.
func (p *Peer) SendBytes(frame []byte) (await func() (Answer, error)) {
	hop, answer := p.lastHop.Add(1), make(chan Answer, 1)
	binary.BigEndian.PutUint32(frame[12:], hop)
	p.mu.Lock()
	if p.waiting == nil {
		close(answer)
	} else {
		p.waiting[hop] = answer
	}
	p.mu.Unlock()
	_, _ = p.conn.Write(frame) // The reader hears of a broken connection, after any answer that came first.
	return func() (Answer, error) {
		if a, ok := <-answer; ok {
			return a, nil
		}
		return Answer{}, ErrClosed
	}
}

// Reply answers one of the gateway's requests.
func (p *Peer) Reply(request *diam.Message, code uint32) error {
	answer := request.Answer(code)
	if id, err := request.FindAVP(avp.SessionID, 0); err == nil {
		answer.InsertAVP(id)
	}
	for _, a := range p.origin() {
		answer.AddAVP(a)
	}
	_, err := answer.WriteTo(p.conn)
	return err
}
