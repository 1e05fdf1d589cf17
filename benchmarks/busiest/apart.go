//go:build linux

package main

import (
	"context"
	"encoding/gob"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// With -listen and -join the real edge has a machine of its own, so that its packets cost what a network
// makes them cost. The fleet's machine sends it the node's folder and later says when to start and restart.
// The folder holds a key and goes in the clear, which suits only a cluster that is thrown away.

// measured is the real edge, on this machine or on another.
type measured interface {
	awaitPlaced() error
	begin(zero time.Time) error
	kill() error
	restart() error
	measure() error // It prints the figures at the end of the run.
	stop()
}

// apart is either machine's end of the connection between the two.
type apart struct {
	conn net.Conn
	out  *gob.Encoder
	in   *gob.Decoder
}

func newApart(c net.Conn) *apart { return &apart{c, gob.NewEncoder(c), gob.NewDecoder(c)} }

func awaitJoin(address string) (*apart, error) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	c, err := l.Accept()
	return newApart(c), err
}

func hostOf(a net.Addr) string {
	host, _, _ := net.SplitHostPort(a.String())
	return host
}

// start sends the node's folder, and returns once the edge has been started.
func (a *apart) start(dir string) error {
	files := map[string][]byte{}
	err := fs.WalkDir(os.DirFS(dir), ".", func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			files[path], err = os.ReadFile(filepath.Join(dir, path))
		}
		return err
	})
	return errors.Join(err, a.out.Encode(files), a.await())
}

func (a *apart) await() error { return a.in.Decode(new(bool)) }

func (a *apart) awaitPlaced() error { return a.await() }

func (a *apart) begin(zero time.Time) error { return a.out.Encode(time.Until(zero)) }

// next has the other machine take its next step, and waits for that.
func (a *apart) next() error { return errors.Join(a.out.Encode(true), a.await()) }

func (a *apart) kill() error    { return a.next() }
func (a *apart) restart() error { return a.next() }
func (a *apart) measure() error { return a.next() }

func (a *apart) stop() { _ = a.conn.Close() }

// join is the real edge's machine. It prints the edge's figures itself.
func join(ctx context.Context, o options) error {
	c, err := net.Dial("tcp", o.join)
	for giveUp := time.Now().Add(time.Minute); err != nil; c, err = net.Dial("tcp", o.join) {
		if time.Sleep(100 * time.Millisecond); time.Now().After(giveUp) {
			return err
		}
	}
	a := newApart(c)
	defer a.stop()
	dir, err := os.MkdirTemp(o.dir, "busiest")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if err := a.receiveFolder(dir); err != nil {
		return err
	}
	edge, err := startReal(ctx, o, dir)
	if err != nil {
		return err
	}
	defer edge.stop()
	var wait time.Duration
	if err := errors.Join(a.out.Encode(true), edge.awaitPlaced(), a.out.Encode(true), a.in.Decode(&wait)); err != nil {
		return err
	}
	if err := edge.begin(time.Now().Add(wait)); err != nil {
		return err
	}
	for _, step := range append(slices.Repeat([]func() error{edge.kill, edge.restart}, o.restarts), edge.measure) {
		if err := errors.Join(a.await(), step(), a.out.Encode(true)); err != nil {
			return err
		}
	}
	return nil
}

func (a *apart) receiveFolder(dir string) error {
	var files map[string][]byte
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	err = a.in.Decode(&files)
	for path, data := range files {
		err = errors.Join(err, root.MkdirAll(filepath.Dir(path), 0o700), root.WriteFile(path, data, 0o600))
	}
	return err
}
