//go:build linux

// Cpufloor is the least that a Go server can do for an edge's calls: one thread, one epoll and no garbage. It speaks
// the batch stream, unary gRPC and JSON over both HTTPs, with TLS or without. It checks four counters, keeps a table, and
// answers after a sync that all waiting calls share.
//
// It has no backups, expiry, events, validation or recovery, so no edge can be as cheap. It understands only the
// calls that 'benchmarks/edge beside' makes, and listens on loopback alone.
package main

import (
	"crypto/tls"
	"errors"
	"flag"
	"log"
	"log/slog"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"headroom/internal/host/nodedir"
	"headroom/internal/host/socket"
)

func main() {
	port := flag.Int("port", 0, "the port on loopback")
	file := flag.String("log", "", "a new file, on a real disk")
	node := flag.String("node", "", "a node's folder, for its certificate; without it there is no TLS")
	flag.Parse()
	s := server{table: newTable(*file), poll: must(unix.EpollCreate1(0)), conns: map[int32]*conn{}}
	if *node != "" {
		s.tls = must(must(nodedir.OpenNode(*node)).Identity(slog.Default())).APIConfig()
		s.tls.NextProtos = []string{"h2", "http/1.1"}
	}
	s.listen(*port)
	for {
		s.turn()
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

type server struct {
	tls            *tls.Config
	table          *table
	poll, listener int
	conns          map[int32]*conn // by descriptor
	owed           []*conn         // These have answers that wait for the sync.
	events         [512]unix.EpollEvent
	buffer         [256 << 10]byte
}

func (s *server) listen(port int) {
	s.listener = must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
	check(unix.SetsockoptInt(s.listener, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	check(unix.SetsockoptInt(s.listener, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
	check(unix.Bind(s.listener, &unix.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}))
	check(unix.Listen(s.listener, unix.SOMAXCONN))
	s.watch(s.listener)
}

func (s *server) watch(fd int) {
	check(unix.EpollCtl(s.poll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

// turn reads all that has come, syncs once and answers. Its system calls hide from Go's scheduler, which would wake other threads.
func (s *server) turn() {
	n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.poll), uintptr(unsafe.Pointer(&s.events)), uintptr(len(s.events)), ^uintptr(0), 0, 0)
	if errno != 0 { // The runtime's signals interrupt it.
		return
	}
	s.table.now = time.Now()
	for _, event := range s.events[:n] {
		if int(event.Fd) == s.listener {
			s.serve(s.accept())
		} else {
			s.conns[event.Fd].readable = true
			s.serve(s.conns[event.Fd])
		}
	}
	s.table.commit()
	for _, c := range s.owed {
		_, _ = c.text.Write(c.out) // The next read reports a failure.
		c.out = c.out[:0]
	}
	s.owed = s.owed[:0]
}

func (s *server) accept() *conn {
	fd, _, err := unix.Accept(s.listener)
	check(err)
	c := &conn{wire: wire{fd: fd, greeting: true}, table: s.table}
	if c.text = &c.wire; s.tls != nil {
		secure := tls.Server(&c.wire, s.tls)
		_ = secure.Handshake() // The first read reports a failure.
		c.text = secure
	}
	c.greeting, s.conns[int32(fd)] = false, c
	s.watch(fd)
	return c
}

func (s *server) serve(c *conn) {
	var err error
	for err == nil {
		var got int
		got, err = c.text.Read(s.buffer[:])
		c.in = append(c.in, s.buffer[:got]...)
	}
	if !errors.Is(err, socket.ErrDrained) {
		delete(s.conns, int32(c.fd))
		check(unix.Close(c.fd))
		return
	}
	if c.parse(); len(c.out) > 0 {
		s.owed = append(s.owed, c)
	}
}
