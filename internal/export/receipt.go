package export

import (
	"context"
	"errors"
	"fmt"

	"github.com/nats-io/nats.go/jetstream"
)

// receipt names the newest event that a stream has acknowledged. The zero one covers nothing.
type receipt struct {
	Server   string `json:"server"` // A server takes a new id at each start.
	Stream   string `json:"stream"`
	Sequence uint64 `json:"sequence,string"`
	Key      string `json:"key"`
}

// inspect learns whether the stream can refuse single events, and returns errForgotten unless it has what a receipt covers.
// It returns errWiped if the stream shows that it lacks a synced one too.
func (l *natsLine) inspect(ctx context.Context, r, synced receipt) error {
	ctx, cancel := context.WithTimeout(ctx, targetTimeout)
	defer cancel()
	defer context.AfterFunc(l.permitted, cancel)()
	has, err := false, l.permitted.Err()
	if err == nil {
		has, err = l.askStream(ctx, r, synced)
	}
	if err != nil && l.permitted.Err() != nil { // This user may only publish.
		l.singly.Store(true)
		has, err = r.Server == l.server, nil
	}
	switch {
	case err != nil:
		return fmt.Errorf("asking what the stream %s has: %w", l.stream, err)
	case !has && r != (receipt{}):
		return finalError{errForgotten}
	}
	return nil
}

func (l *natsLine) askStream(ctx context.Context, r, synced receipt) (has bool, _ error) {
	stream, err := l.streams.Stream(ctx, l.stream)
	if err != nil {
		return false, err
	}
	info := stream.CachedInfo()
	if info.Config.Discard == jetstream.DiscardNew || info.Config.MaxMsgSize > 0 {
		l.singly.Store(true)
	}
	if err := l.disprove(ctx, stream, synced); err != nil {
		return false, err
	}
	if r.Stream != l.stream || info.State.LastSeq < r.Sequence {
		return false, nil
	}
	// What a reader or a limit has removed looks like what a restart has lost.
	switch m, err := stream.GetMsg(ctx, r.Sequence); {
	case errors.Is(err, jetstream.ErrMsgNotFound):
		return r.Server == l.server, nil
	case err != nil:
		return false, err
	default:
		return m.Header.Get(jetstream.MsgIDHeader) == r.Key && (r.Server == l.server || info.State.NumDeleted == 0), nil
	}
}

// disprove passes an event that is merely gone, since readers and limits remove most old ones.
func (l *natsLine) disprove(ctx context.Context, stream jetstream.Stream, synced receipt) error {
	switch at := l.placeOf(synced); {
	case at == 0:
		return nil
	case at > stream.CachedInfo().State.LastSeq:
		return finalError{errWiped}
	}
	m, err := stream.GetMsg(ctx, synced.Sequence)
	switch {
	case errors.Is(err, jetstream.ErrMsgNotFound):
		return nil
	case err == nil && m.Header.Get(jetstream.MsgIDHeader) != synced.Key:
		return finalError{errWiped}
	}
	return err
}

// placeOf is a receipt's sequence, or zero if it is another stream's.
func (l *natsLine) placeOf(r receipt) uint64 {
	if r.Stream != l.stream {
		return 0
	}
	return r.Sequence
}
