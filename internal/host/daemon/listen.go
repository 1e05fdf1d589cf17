package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
)

const listenAgainAfter = 500 * time.Millisecond

// listener accepts connections at every address that a node has had since its process started and nothing else needs,
// so that a new address takes effect at once and clients of the old one are not cut off.
type listener struct {
	first    net.Addr
	plain    bool // What is served here has no TLS, so every socket must be on loopback.
	arrivals chan arrival
	closing  chan struct{}

	mu      sync.Mutex
	sockets []net.Listener
	closed  bool

	addresses map[string]bool
}

type arrival struct {
	conn net.Conn
	err  error
}

// listen opens the address that a flag names, or else the one in the plan.
func listen(flag, advertised string, log *slog.Logger) (*listener, error) {
	l := &listener{arrivals: make(chan arrival), closing: make(chan struct{})}
	var socket net.Listener
	var err error
	if flag != "" {
		socket, err = bindAlone(flag)
	} else {
		socket, err = listenAs(advertised, bindAlone)
		l.addresses = map[string]bool{advertised: true}
	}
	switch {
	case flag == "" && errors.Is(err, syscall.EADDRNOTAVAIL):
		// The node can still call its peers, and so hear of its new address.
		log.Warn("not listening until the topology gives an address that this machine has", "error", err)
		l.first, err = net.ResolveTCPAddr("tcp", advertised)
	case err == nil:
		l.first = socket.Addr()
		l.run(socket)
	}
	return l, err
}

// listenAs listens on every interface if the machine does not have the address. It may have
// moved, and must be reachable to hear of the plan that says so. A loopback address asks for
// this machine alone, and is never widened.
func listenAs(advertised string, bind func(address string) (net.Listener, error)) (net.Listener, error) {
	socket, err := bind(listenAddress(advertised))
	if _, port, _ := net.SplitHostPort(advertised); errors.Is(err, syscall.EADDRNOTAVAIL) && !nodedir.IsLoopback(advertised) {
		if everywhere, err := bind(":" + port); err == nil || errors.Is(err, errCovered) {
			return everywhere, err
		}
	}
	return socket, err
}

// listenAddress takes a host name to mean every interface, because on its own machine the name
// often resolves to loopback.
func listenAddress(advertised string) string {
	if _, err := netip.ParseAddrPort(advertised); err == nil || nodedir.IsLoopback(advertised) {
		return advertised
	}
	_, port, _ := net.SplitHostPort(advertised)
	return ":" + port
}

// follow also listens at an address from a later plan, unless a flag has chosen the address.
func (l *listener) follow(advertised string) error {
	if l.addresses == nil || l.addresses[advertised] {
		return nil
	}
	if l.plain && !nodedir.IsLoopback(advertised) {
		return fmt.Errorf("refusing to serve the API on %s without TLS", advertised)
	}
	socket, err := listenAs(advertised, l.bind)
	if errors.Is(err, errCovered) {
		return nil
	}
	if err != nil {
		return err
	}
	// Only the socket says where a name such as localhost has led.
	if bound := socket.Addr().String(); l.plain && !nodedir.IsLoopback(bound) {
		return errors.Join(fmt.Errorf("refusing to serve the API on %s without TLS", bound), socket.Close())
	}
	l.addresses[advertised] = true
	l.run(socket)
	return nil
}

var errCovered = errors.New("the listener has that address already")

func bindAlone(address string) (net.Listener, error) { return net.Listen("tcp", address) }

// bind opens a socket beside the listener's others. The kernel lets none for every interface share a port
// with one for a single address, so those make way for it, and come back if it cannot be had.
func (l *listener) bind(address string) (net.Listener, error) {
	wanted, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	var displaced []string
	for _, socket := range l.open() {
		switch at := socket.Addr().(*net.TCPAddr); {
		case covers(at, wanted):
			return nil, errCovered
		case covers(wanted, at):
			displaced = append(displaced, at.String())
			l.drop(socket)
		}
	}
	socket, err := bindAlone(address)
	if err == nil {
		return socket, nil
	}
	for _, address := range displaced {
		back, lost := bindAlone(address)
		if err = errors.Join(err, lost); lost == nil {
			l.run(back)
		}
	}
	return nil, err
}

func covers(wide, narrow *net.TCPAddr) bool {
	return wide.Port == narrow.Port && (wide.IP == nil || wide.IP.IsUnspecified() || wide.IP.Equal(narrow.IP))
}

func (l *listener) open() []net.Listener {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.sockets)
}

// makeWay gives up each former address that keeps another listener from a wanted one, unless a flag has chosen the address.
func (l *listener) makeWay(own string, wanted []string) {
	for _, socket := range l.open() {
		blocks := func(advertised string) bool {
			at := socket.Addr().(*net.TCPAddr)
			other, err := net.ResolveTCPAddr("tcp", listenAddress(advertised))
			return err == nil && (covers(at, other) || covers(other, at))
		}
		if l.addresses != nil && !blocks(own) && slices.ContainsFunc(wanted, blocks) {
			maps.DeleteFunc(l.addresses, func(address string, _ bool) bool { return blocks(address) })
			l.drop(socket)
		}
	}
}

// addressesBeside lists the addresses of a node, and of the others that a plan puts on its host.
func addressesBeside(p *plan.Plan, self unit.NodeID) (addresses []string) {
	host, _, _ := net.SplitHostPort(p.Nodes[self].PeerAddr)
	for _, id := range p.Unretired() {
		n := &p.Nodes[id]
		if other, _, _ := net.SplitHostPort(n.PeerAddr); other == host {
			addresses = append(addresses, n.PeerAddr, n.APIAddr)
		}
	}
	return addresses
}

// drop closes one socket. The connections that it has accepted stay.
func (l *listener) drop(socket net.Listener) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sockets = slices.DeleteFunc(l.sockets, func(s net.Listener) bool { return s == socket })
	_ = socket.Close() // Nothing is lost with a listening socket.
}

func (l *listener) run(socket net.Listener) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		_ = socket.Close() // Nothing is lost with a listening socket.
		return
	}
	l.sockets = append(l.sockets, socket)
	go func() {
		for {
			conn, err := socket.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			select {
			case l.arrivals <- arrival{conn, err}:
			case <-l.closing:
				if err == nil {
					_ = conn.Close()
				}
				return
			}
		}
	}()
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case a := <-l.arrivals:
		return a.conn, a.err
	case <-l.closing:
		return nil, net.ErrClosed
	}
}

func (l *listener) Addr() net.Addr { return l.first }

func (l *listener) Close() error {
	l.close()
	return nil
}

// close returns once the ports are free, so that whoever takes the folder's lock next can have them too.
func (l *listener) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return
	}
	l.closed = true
	close(l.closing)
	for _, socket := range l.sockets {
		_ = socket.Close() // Nothing is lost with a listening socket.
	}
}

// followAddresses listens at the addresses that later plans give this node. An API without TLS
// must stay on loopback, so it moves elsewhere only at a restart.
func (d *driver) followAddresses(peers, clients *listener) {
	var again <-chan time.Time // A machine may get its new address only after the plan has it.
	for {
		select {
		case <-d.newAddresses:
			again = nil
		case <-again:
		case <-d.closing:
			return
		}
		p := d.Plan()
		self, wanted := &p.Nodes[d.self], addressesBeside(p, d.self)
		peers.makeWay(self.PeerAddr, wanted)
		clients.makeWay(self.APIAddr, wanted)
		err := peers.follow(self.PeerAddr)
		if clients.plain == nodedir.IsLoopback(self.APIAddr) {
			err = errors.Join(err, clients.follow(self.APIAddr))
		}
		if err != nil && again == nil {
			d.log.Warn("cannot listen at a new address yet", "error", err)
		}
		if again = nil; err != nil {
			again = time.After(listenAgainAfter)
		}
	}
}
