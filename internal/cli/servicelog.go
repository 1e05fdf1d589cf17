package cli

import (
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"headroom/internal/host/daemon"
)

// serviceLog is the log of a command that runs under a supervisor.
type serviceLog struct{ format string }

func (s *serviceLog) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.format, "log-format", "text", "text or json")
}

// run gives a service a log that never holds it up or ends it.
func (s *serviceLog) run(cmd *cobra.Command, serve func(*slog.Logger) error) error {
	// Operators send SIGHUP to make a daemon read its certificate again. These do that by themselves.
	// SIGPIPE would end an edge, with its log unclosed, when the reader of its standard error goes away.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	logs := daemon.NewLogQueue(cmd.ErrOrStderr())
	defer logs.Flush()
	switch s.format {
	case "text":
		return serve(slog.New(slog.NewTextHandler(logs, nil)))
	case "json":
		return serve(slog.New(slog.NewJSONHandler(logs, nil)))
	}
	return usagef("--log-format is text or json, not %.40q", s.format)
}
