package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// This file makes a stream show that it still has what it has acknowledged.

// receipt names the newest event that a stream has acknowledged. The zero one covers nothing.
type receipt struct {
	Server   string    `json:"server"` // A server takes a new id at each start.
	Stream   string    `json:"stream"`
	Made     time.Time `json:"made,omitzero"` // It tells the stream from another of its name. Release 0.8.0 did not always learn it.
	Sequence uint64    `json:"sequence,string"`
	Key      string    `json:"key"`
}

// someEvent stands for the receipts that a state file lacks, since it is of release 0.7.0 or has served another kind of target.
func someEvent(cluster string) receipt { return receipt{Key: cluster + "/"} }

func (r receipt) standsIn() bool { return r.Sequence == 0 && r.Key != "" }

// surveyPeriod is the least time between two questions that deliveries cause.
const surveyPeriod = 5 * time.Millisecond

var (
	errChanged = errors.New("its settings have changed")
	errShared  = fmt.Errorf("%w, since it no longer holds the latest and has another publisher, whose messages may have filled their places; "+
		"give the export a stream of its own, or one that keeps each message for five minutes", errForgotten)
)

func (l *natsLine) receiptOf(sequence uint64, key string) receipt {
	return receipt{Server: l.server, Stream: l.first.Config.Name, Made: l.first.Created.UTC(), Sequence: sequence, Key: key}
}

// adopt turns a stand-in into a receipt, if the stream ends with an event of its cluster. Nothing else shows that this is the stream which took the events.
func (l *natsLine) adopt(ctx context.Context, standIn receipt) (r receipt, _ error) {
	sequence := max(l.first.State.LastSeq, 1)
	err := l.within(ctx, func(ctx context.Context) error {
		key, _, err := l.keyAt(ctx, sequence)
		if r = l.receiptOf(sequence, key); err == nil && !strings.HasPrefix(key, standIn.Key) {
			return finalError{errWiped}
		}
		return err
	})
	return r, aboutStream(l.first.Config.Name, err)
}

// begin is the first inspection, which comes before any event so that none gets ahead of lost ones.
func (l *natsLine) begin(ctx context.Context, last, synced receipt) error {
	l.start = last.Sequence
	err := l.inspect(ctx, last, synced)
	if errors.Is(err, errShared) { // It may only have events that the export sent, and whose answers it never saved.
		err = aboutStream(l.first.Config.Name, finalError{errForgotten})
	}
	l.start = l.first.State.LastSeq
	return err
}

// inspect returns errForgotten unless the stream has what a receipt covers.
// It returns errWiped if the stream is another, or shows that it lacks a synced one too.
func (l *natsLine) inspect(ctx context.Context, r, synced receipt) error {
	name := l.first.Config.Name
	return aboutStream(name, l.within(ctx, func(ctx context.Context) error {
		landed := l.landed.Load() // The answer may not count any later event.
		stream, err := l.streams.Stream(ctx, name)
		if err != nil {
			return err
		}
		info := stream.CachedInfo()
		switch was, is := l.first.Config, info.Config; {
		case cmp.Or(r.Stream, synced.Stream, name) != name, !l.first.Created.Equal(info.Created):
			return finalError{errWiped}
		case !slices.Equal(was.Subjects, is.Subjects), was.Retention != is.Retention, len(was.Sources) != len(is.Sources):
			return errChanged // Another stream may have taken the subject, or this one be unfit.
		}
		if err := unready(info); err != nil {
			return err
		}
		l.pace.noteStream(info, landed)
		if err := l.disprove(ctx, info, cmp.Or(r, synced), synced); err != nil || r.Sequence <= synced.Sequence {
			return err
		}
		return l.prove(ctx, info, r)
	}))
}

// survey passes once an inspection has passed that began after some time. Those that wait together share one.
func (l *natsLine) survey(ctx context.Context, after time.Time, inspect func() error) error {
	if l.surveyedAt.Load().After(after) { // It must not wait for a survey that others need.
		return nil
	}
	l.surveying.Lock()
	defer l.surveying.Unlock()
	last := *l.surveyedAt.Load()
	if last.After(after) {
		return nil
	}
	if err := sleep(ctx, surveyPeriod-time.Since(last)); err != nil {
		return err
	}
	began := time.Now()
	err := inspect()
	if err == nil {
		l.surveyedAt.Store(&began)
	}
	return err
}

// prove wants to see an event that may not have been synced. What a reader or a limit has removed looks like what a restart has lost,
// so then it wants to know that the stream has not restarted, or that nobody else can have filled the places.
func (l *natsLine) prove(ctx context.Context, info *jetstream.StreamInfo, r receipt) error {
	if info.State.LastSeq < r.Sequence {
		return finalError{errForgotten}
	}
	sameServer := r.Server == l.server
	isOnIt := info.Config.Replicas <= 1 && info.Cluster != nil && info.Cluster.Leader == l.ConnectedServerName()
	switch key, found, err := l.keyAt(ctx, r.Sequence); {
	case err != nil:
		return err
	case found && key != r.Key, !sameServer && (!found || info.State.NumDeleted > 0):
		return finalError{errForgotten}
	case !found && !isOnIt && info.State.LastSeq > l.start+l.sent.Load():
		return finalError{errShared}
	}
	return nil
}

// disprove passes a synced event that is merely gone, since readers and limits remove most old ones. That is no excuse for a stream with another date.
// The date alone proves nothing, since a server can change it at a restart.
func (l *natsLine) disprove(ctx context.Context, info *jetstream.StreamInfo, newest, synced receipt) error {
	redated := !newest.Made.IsZero() && !newest.Made.Equal(info.Created)
	proof := synced
	if redated {
		proof = newest
	}
	switch {
	case proof.Sequence == 0:
		return nil
	case proof.Sequence > info.State.LastSeq:
		return finalError{errWiped}
	}
	key, found, err := l.keyAt(ctx, proof.Sequence)
	if err == nil && key != proof.Key && (found || redated) {
		return finalError{errWiped}
	}
	return err
}

func (l *natsLine) keyAt(ctx context.Context, sequence uint64) (key string, found bool, _ error) {
	switch m, err := l.messages.GetMsg(l.first.Config.Name, sequence, nats.Context(ctx)); {
	case errors.Is(err, nats.ErrMsgNotFound):
		return "", false, nil
	case err != nil:
		return "", false, err
	default:
		return m.Header.Get(jetstream.MsgIDHeader), true, nil
	}
}
