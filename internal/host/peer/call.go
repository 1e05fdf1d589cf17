package peer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	callHeaderBytes = 1 + 8

	// Limits on the calls that a node serves.
	maxServing   = 256
	serveTimeout = time.Minute
)

var (
	errUnreachable = errors.New("the node is cut off or retired")
	errTooLarge    = errors.New("the call or its reply is too large")
	errBusy        = errors.New("too many calls are waiting")
)

type reply struct {
	data []byte
	err  error
}

// calls pairs replies with those who wait for them.
type calls struct {
	serving atomic.Int32

	mu      sync.Mutex
	waiting map[callID]chan reply
}

// callID has a random number, so a reply to a process that has since restarted matches nothing.
type callID struct {
	node   unit.NodeID
	number uint64
}

// Call sends a request to another node's Handler and waits for the reply. It fails as soon as
// the node is known to be unreachable. After an error the request may or may not have been served.
func (t *Transport) Call(ctx context.Context, to unit.NodeID, request []byte) ([]byte, error) {
	if len(request) > wire.MaxBytes {
		return nil, errTooLarge
	}
	if !t.canReach(to) {
		return nil, errUnreachable
	}
	id := callID{to, rand.Uint64()}
	done := t.calls.expect(id)
	defer t.calls.finish(id, reply{})
	if !t.link(to).send(callParcel(kindCall, id.number, request)) {
		return nil, errBusy
	}
	select {
	case r := <-done:
		return r.data, r.err
	case <-ctx.Done():
		t.calls.finish(id, reply{})
		t.link(to).abandonCalls()
		return nil, ctx.Err()
	case <-t.ctx.Done():
		return nil, errHungUp
	}
}

// abandonCalls ends a dial that only calls were waiting for, once all of those have been given up. Otherwise asking
// many silent nodes in turn would leave a dial running for each.
func (l *link) abandonCalls() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.conns) > 0 || l.t.calls.await(l.peer) {
		return
	}
	for class := range classCall {
		if l.out.inExpress[class]+l.out.inBulk[class] > 0 {
			return
		}
	}
	l.discard()
	l.endDial()
}

func callParcel(k kind, number uint64, data []byte) parcel {
	return parcel{class: classCall, body: append(binary.BigEndian.AppendUint64([]byte{byte(k)}, number), data...)}
}

func (l *link) receiveCall(body []byte) error {
	if len(body) < callHeaderBytes {
		return errBadFrame
	}
	id, data := callID{l.peer, binary.BigEndian.Uint64(body[1:])}, bytes.Clone(body[callHeaderBytes:])
	switch kind(body[0]) {
	case kindCall:
		if l.t.calls.serving.Add(1) > maxServing {
			l.answer(id, nil, errBusy)
		} else {
			go l.serve(id, data)
		}
	case kindReply:
		l.t.calls.finish(id, reply{data: data})
	case kindFailure:
		l.t.calls.finish(id, reply{err: errors.New(string(data))})
	default:
		return errBadFrame
	}
	return nil
}

func (l *link) serve(id callID, request []byte) {
	ctx, cancel := context.WithTimeout(l.t.ctx, serveTimeout)
	defer cancel()
	data, err := l.t.handler.ServePeer(ctx, l.peer, request)
	if len(data) > wire.MaxBytes {
		err = errTooLarge
	}
	l.answer(id, data, err)
}

func (l *link) answer(id callID, data []byte, err error) {
	l.t.calls.serving.Add(-1)
	if err != nil {
		l.send(callParcel(kindFailure, id.number, []byte(err.Error())))
		return
	}
	l.send(callParcel(kindReply, id.number, data))
}

func (c *calls) expect(id callID) <-chan reply {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting == nil {
		c.waiting = map[callID]chan reply{}
	}
	done := make(chan reply, 1)
	c.waiting[id] = done
	return done
}

func (c *calls) finish(id callID, r reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if done, ok := c.waiting[id]; ok {
		delete(c.waiting, id)
		done <- r
	}
}

// await reports whether any call waits for a node.
func (c *calls) await(node unit.NodeID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id := range c.waiting {
		if id.node == node {
			return true
		}
	}
	return false
}

// fail ends every call to one node.
func (c *calls) fail(node unit.NodeID, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, done := range c.waiting {
		if id.node == node {
			delete(c.waiting, id)
			done <- reply{err: err}
		}
	}
}
