// Command headroom runs and operates a cluster that admits bandwidth reservations.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"headroom/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A later signal ends the process at once. One that comes straight away is only an echo:
	// timeout(1), for one, signals both the process and its group.
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
