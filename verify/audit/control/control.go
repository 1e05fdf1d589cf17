// Package control measures what the machine alone gives an edge's callers: requests arrive in an
// open loop at a process that only makes a synced write and answers. What slows both it and the
// edges is not the edges' doing, unless their own work is what loads the machine.
package control

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"headroom/verify/audit/history"
)

// Command is the subcommand of this program that must call Serve.
const Command = "echo"

const (
	rate  = 120 // requests a second, as an average edge gets
	block = 4096
)

// Serve answers each byte that comes in with the time of the write that it waited for. Requests
// that arrive together share a write.
func Serve(in io.Reader, out io.Writer, dir string) error {
	file, err := os.OpenFile(filepath.Join(dir, "echo"), os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	for requests := make([]byte, block); ; {
		n, err := in.Read(requests)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		start := time.Now()
		if _, err := file.WriteAt(requests, 0); err != nil {
			return err
		}
		if err := binary.Write(out, binary.LittleEndian, slices.Repeat([]time.Duration{time.Since(start)}, n)); err != nil {
			return err
		}
	}
}

// Measure loads such a process, with its file in dir, until ctx ends.
func Measure(ctx context.Context, dir string, now func() time.Duration) ([]history.Echo, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	server := exec.Command(self, Command, dir)
	server.Stderr = os.Stderr
	requests, err := server.StdinPipe()
	if err != nil {
		return nil, err
	}
	answers, err := server.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := server.Start(); err != nil {
		return nil, err
	}
	waiting := make(chan history.Echo, 1<<16)
	go func() {
		defer close(waiting)
		defer requests.Close()
		random := rand.New(rand.NewPCG(1, 1))
		for due := now(); ctx.Err() == nil; due += time.Duration(random.ExpFloat64() / rate * float64(time.Second)) {
			time.Sleep(due - now())
			waiting <- history.Echo{Due: due, Sent: now()}
			if _, err := requests.Write([]byte{1}); err != nil {
				return // Wait says why
			}
		}
	}()
	var echoes []history.Echo
	for echo := range waiting {
		if binary.Read(answers, binary.LittleEndian, &echo.Sync) == nil {
			echo.Done = now()
			echoes = append(echoes, echo)
		}
	}
	return echoes, server.Wait()
}
