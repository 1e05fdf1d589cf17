package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nats-io/nats.go/jetstream"
)

// receipt names the newest event that a stream has acknowledged. The zero one covers nothing.
type receipt struct {
	Server   string    `json:"server"` // A server takes a new id at each start.
	Stream   string    `json:"stream"`
	Made     time.Time `json:"made,omitzero"` // It tells the stream from another of its name. A user who may only publish does not learn it.
	Sequence uint64    `json:"sequence,string"`
	Key      string    `json:"key"`
	TakenBy  time.Time `json:"takenBy,omitzero"` // Only someEvent has this.
}

// someEvent stands for the receipts that a state file lacks, as one of 0.7.0 does. Whatever stream took its events
// has had a first, and was there when the file was written.
func someEvent(written time.Time) receipt {
	return receipt{Sequence: 1, TakenBy: written.Add(FileTimeStep).UTC()}
}

// FileTimeStep is how far a file's time can lag, since the kernel takes it from its last tick.
const FileTimeStep = 10 * time.Millisecond

// predates reports whether a receipt is known to be older than a stream and all that it has.
func (r receipt) predates(stream *jetstream.StreamInfo) bool {
	return !r.TakenBy.IsZero() && r.TakenBy.Before(stream.Created) && (stream.State.Msgs == 0 || r.TakenBy.Before(stream.State.FirstTime))
}

// surveyPeriod is the least time between two questions that deliveries cause.
const surveyPeriod = 5 * time.Millisecond

var errSubjectsChanged = errors.New("its subjects have changed")

// inspect learns whether the stream can refuse single events, and returns errForgotten unless it has what a receipt covers.
// It returns errWiped if the stream is another, or shows that it lacks a synced one too.
func (l *natsLine) inspect(ctx context.Context, r, synced receipt) error {
	if cmp.Or(r.Stream, synced.Stream, l.stream) != l.stream {
		return finalError{errWiped}
	}
	has := false
	answered, err := l.ask(ctx, func(ctx context.Context, stream jetstream.Stream) (err error) {
		if err = l.disprove(ctx, stream, cmp.Or(r, synced), synced); err == nil && r != (receipt{}) {
			has, err = l.shows(ctx, stream, r)
		}
		return err
	})
	if !answered {
		has = r.Server == l.server
	}
	if err == nil && !has && r != (receipt{}) {
		return finalError{errForgotten}
	}
	return err
}

// survey comes before a delivery, which must not get ahead of what a stream has lost since the last. Those that wait together share one.
func (l *natsLine) survey(ctx context.Context, last func() receipt) error {
	asked := time.Now()
	l.surveying.Lock()
	defer l.surveying.Unlock()
	if l.surveyedAt.After(asked) {
		return nil
	}
	if err := sleep(ctx, surveyPeriod-time.Since(l.surveyedAt)); err != nil {
		return err
	}
	began, reached := time.Now(), last().Sequence
	_, err := l.ask(ctx, func(_ context.Context, stream jetstream.Stream) error {
		if stream.CachedInfo().State.LastSeq < reached {
			return finalError{errForgotten}
		}
		return nil
	})
	if err == nil {
		l.surveyedAt = began
	}
	return err
}

// ask puts questions to the stream, if that is still the one that this line began with. A user who may only publish gets no answer.
func (l *natsLine) ask(ctx context.Context, questions func(context.Context, jetstream.Stream) error) (answered bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, targetTimeout)
	defer cancel()
	defer context.AfterFunc(l.permitted, cancel)()
	var stream jetstream.Stream
	err := l.permitted.Err()
	if err == nil {
		stream, err = l.streams.Stream(ctx, l.stream)
	}
	if err == nil {
		err = l.recognize(stream.CachedInfo())
	}
	if err == nil {
		err = questions(ctx, stream)
	}
	switch {
	case err == nil:
		return true, nil
	case l.permitted.Err() != nil && !errors.Is(err, errForgotten):
		l.singly.Store(true)
		return false, nil
	}
	return false, fmt.Errorf("asking what the stream %s has: %w", l.stream, err)
}

func (l *natsLine) recognize(info *jetstream.StreamInfo) error {
	if info.Config.Discard == jetstream.DiscardNew || info.Config.MaxMsgSize > 0 {
		l.singly.Store(true)
	}
	l.first.CompareAndSwap(nil, info)
	switch first := l.first.Load(); {
	case !first.Created.Equal(info.Created):
		return finalError{errWiped}
	case !slices.Equal(first.Config.Subjects, info.Config.Subjects):
		return errSubjectsChanged // Another stream may have taken the export's.
	}
	return nil
}

// made is when the line's stream was made, or zero if it has not said.
func (l *natsLine) made() time.Time {
	if first := l.first.Load(); first != nil {
		return first.Created.UTC()
	}
	return time.Time{}
}

func (l *natsLine) shows(ctx context.Context, stream jetstream.Stream, r receipt) (bool, error) {
	state := stream.CachedInfo().State
	if state.LastSeq < r.Sequence {
		return false, nil
	}
	// What a reader or a limit has removed looks like what a restart has lost.
	switch key, err := keyAt(ctx, stream, r.Sequence); {
	case errors.Is(err, jetstream.ErrMsgNotFound):
		return r.Server == l.server, nil
	case err != nil:
		return false, err
	default:
		return key == r.Key && (r.Server == l.server || state.NumDeleted == 0), nil
	}
}

// disprove passes an event that is merely gone, since readers and limits remove most old ones. That is no excuse for a stream with another date.
// The date alone proves nothing, since a server can change it at a restart.
func (l *natsLine) disprove(ctx context.Context, stream jetstream.Stream, newest, synced receipt) error {
	redated := !newest.Made.IsZero() && !newest.Made.Equal(l.made())
	proof := synced
	if redated {
		proof = newest
	}
	switch {
	case proof.Sequence > stream.CachedInfo().State.LastSeq, proof.predates(stream.CachedInfo()):
		return finalError{errWiped}
	case proof.Key == "":
		return nil
	}
	switch key, err := keyAt(ctx, stream, proof.Sequence); {
	case errors.Is(err, jetstream.ErrMsgNotFound) && !redated:
		return nil
	case errors.Is(err, jetstream.ErrMsgNotFound), err == nil && key != proof.Key:
		return finalError{errWiped}
	default:
		return err
	}
}

func keyAt(ctx context.Context, stream jetstream.Stream, sequence uint64) (string, error) {
	m, err := stream.GetMsg(ctx, sequence)
	if err != nil {
		return "", err
	}
	return m.Header.Get(jetstream.MsgIDHeader), nil
}
