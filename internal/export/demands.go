package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// This file says what the export demands of a stream. See journal/what-a-stream-must-be.md.

var errNoReader = errors.New("it keeps a message only for its consumers, and has none, so it would drop every event; add a consumer")

// meet asks a stream what it is, and refuses one in which a loss could go unseen.
func (l *natsLine) meet(ctx context.Context, name, subject string) error {
	err := l.within(ctx, func(ctx context.Context) error {
		stream, err := l.streams.Stream(ctx, name)
		if err != nil {
			return err
		}
		l.first = stream.CachedInfo()
		_, _, err = l.keyAt(ctx, max(l.first.State.LastSeq, 1))
		return cmp.Or(err, unfit(l.first.Config, subject))
	})
	if errors.Is(err, nats.ErrPermissionViolation) {
		err = finalError{fmt.Errorf("the export must read it to see whether it has lost events; let its NATS user publish to "+
			"$JS.API.STREAM.INFO.%s and $JS.API.STREAM.MSG.GET.%[1]s (%w)", name, err)}
	}
	return aboutStream(name, err)
}

// unfit returns why no stream with some settings will do.
func unfit(c jetstream.StreamConfig, subject string) error {
	switch {
	case c.NoAck:
		return finalError{errors.New("it acknowledges nothing; turn its no_ack off")}
	case c.Retention != jetstream.LimitsPolicy && (len(c.Sources) > 0 || !slices.Equal(c.Subjects, []string{subject})):
		return finalError{fmt.Errorf("its readers remove what they have read, so other messages could hide a loss of events; "+
			"give it the one subject %s and no sources, or give the export a stream of its own", subject)}
	}
	return nil
}

// unready returns why a stream must get no event, or is not to be believed, just now.
func unready(info *jetstream.StreamInfo) error {
	switch {
	case info.Config.Replicas > 1 && (info.Cluster == nil || info.Cluster.Leader == ""):
		return errors.New("it has no leader") // The replica that has answered may be behind.
	case info.Config.Retention == jetstream.InterestPolicy && info.State.Consumers == 0:
		return errNoReader
	}
	return nil
}

func aboutStream(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the stream %s: %w", name, err)
}
