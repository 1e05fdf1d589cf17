package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"headroom/internal/serve/access"
	"headroom/internal/serve/rpc"
	"headroom/internal/serve/uplink"
)

// stream passes on whole messages only, so that an error can follow in the protocol's own form wherever the node breaks off.
func (t *trip) stream(ctx context.Context, w http.ResponseWriter, r *http.Request, head uplink.Fields, request []byte) error {
	rpc.Place(ctx)
	t.g.counts.streams.Inc()
	defer t.g.counts.streams.Dec()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.g.stopping, cancel)()
	over := make(chan struct{})
	defer close(over)
	var call *uplink.Call
	if t.line != nil {
		defer t.line.Hold()()
	}
	if err := t.atLeader(ctx, func(conn *uplink.Conn) (sent bool, err error) {
		if err = t.checkLead(); err == nil {
			call, err = conn.Start(ctx, head)
		}
		return false, err
	}); err != nil {
		return err
	}
	defer call.Close()
	large := &largeMessage{parties: &t.g.parties, party: t.party}
	defer large.free()
	go t.cutOffUnread(r.Context(), over, call, large)
	if ruleOf(r.URL.Path).Shape == access.TwoWay {
		go t.pump(call, r.Body)
	} else {
		call.Send(request, true)
	}

	var unsent []byte
	for {
		part, outcome := call.Receive(unsent)
		if part.Head != nil {
			part.Head = slices.DeleteFunc(part.Head, func(f uplink.Field) bool { return f.Name == "content-length" }) // The end may be replaced.
			if err := t.learn(r.URL.Path, part); err != nil {
				return err
			}
		}
		if err := t.checkTopology(refusalIn(part)); err != nil {
			return err
		}
		if errors.Is(outcome, io.EOF) {
			t.relay(w, part)
			return nil
		}
		unsent, part.Body = part.Body, part.Body[:wholeMessages(part.Body)]
		t.relay(w, part)
		unsent = slices.Delete(unsent, 0, len(part.Body))
		switch {
		case outcome != nil && t.g.stopping.Err() != nil:
			return errStopping
		case outcome != nil:
			return t.failure(outcome, true)
		case nextMessageBytes(unsent) > maxStreamedBytes:
			return t.failure(errors.New("its message is too long"), true)
		}
		w.(http.Flusher).Flush()
		if large.held > 0 && len(part.Body) > 0 {
			w.(http.Flusher).Flush() // This one waits until the caller has taken the message.
			unsent = bytes.Clone(unsent)
			large.free()
		}
		if large.held == 0 {
			large.await(ctx, nextMessageBytes(unsent))
		}
	}
}

// cutOffUnread gives a caller only so long to read the rest of a stream that its node has ended, as it does for a revoked token.
// The same goes for a large message whose room other streams need.
func (t *trip) cutOffUnread(ctx context.Context, over <-chan struct{}, call *uplink.Call, large *largeMessage) {
	const looks = 5
	limit := cmp.Or(t.g.endPatience, patience)
	for tick, sinceEnd := time.Tick(limit/looks), 0; sinceEnd <= looks && !large.starvesOthers(limit); {
		select {
		case <-over:
			return
		case <-tick:
		}
		if call.Ended() {
			sinceEnd++
		}
	}
	rpc.CutOff(ctx, t.failure(errors.New("the stream was not read in time"), true))
	call.Close()
}

// pump passes a stream's requests on, until they or the call end.
func (t *trip) pump(call *uplink.Call, requests io.Reader) {
	buffer := make([]byte, callBytes)
	for open := true; open; {
		switch n, err := requests.Read(buffer); {
		case t.g.pulse.check(t.conn) != nil, err != nil && !errors.Is(err, io.EOF):
			call.Close()
			return
		default:
			open = call.Send(buffer[:n], err != nil) && err == nil
		}
	}
}

// wholeMessages returns the length of those that a stream's bytes begin with.
func wholeMessages(b []byte) (n int) {
	for len(b)-n >= prefixBytes {
		end := n + nextMessageBytes(b[n:])
		if end > len(b) {
			break
		}
		n = end
	}
	return n
}
