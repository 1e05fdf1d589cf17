// Command headroom runs and operates a cluster that admits bandwidth reservations.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"headroom/internal/cli"
)

// Linux gives a signal to the main thread even if that is waiting for a disk that hangs. So that thread does no work.
func init() { runtime.LockOSThread() }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A later signal ends the process at once. One that comes straight away is only an echo:
	// timeout(1), for one, signals both the process and its group.
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })
	status := make(chan int)
	go func() { status <- cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr) }()
	os.Exit(<-status)
}
