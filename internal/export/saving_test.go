package export

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// unsyncedOutput fails its next sync, and as Linux does, lets the later ones pass without what that one lost.
type unsyncedOutput struct {
	lines
	failure error
}

func (o *unsyncedOutput) Settle() (err error) {
	err, o.failure = o.failure, nil
	return err
}

func (r *trial) openState() *State {
	s, err := OpenState(r.state)
	r.check(err)
	r.Cleanup(func() { r.check(s.Close()) })
	r.check(s.belongTo(r.cluster))
	return s
}

func (r *trial) expectSaved(sequence uint64) {
	r.Helper()
	found := &State{path: r.state}
	if r.check(found.load()); found.stored.Edges["e"].Sequence != sequence {
		r.Errorf("the file has %v, and not the sequence %d", found.stored.Edges, sequence)
	}
}

func TestNoCursorPassesEventsWhoseSyncHasFailed(t *testing.T) {
	r, out := newTrial(t), new(unsyncedOutput)
	s := r.openState()
	s.advance("e", place{Sequence: 1})
	r.check(s.save(out))
	s.advance("e", place{Sequence: 2})
	if out.failure = syscall.EIO; !errors.Is(s.save(out), errForgotten) {
		t.Error("the export would not send the event again")
	}
	s.advance("e", place{Sequence: 3})
	r.check(s.save(out))
	r.expectSaved(1)
	s.rewind()
	r.check(s.save(out))
	r.expectSaved(1)
	s.advance("e", place{Sequence: 2})
	r.check(s.save(out))
	r.expectSaved(2)
}

func TestAStateThatFailedToSaveIsSavedLaterThoughNothingHasChanged(t *testing.T) {
	r, out := newTrial(t), new(unsyncedOutput)
	s, dir := r.openState(), filepath.Dir(r.state)
	s.advance("e", place{Sequence: 1})
	r.check(os.Rename(dir, dir+".away"))
	if r.fails(s.save(out), "cannot be saved"); s.saved.Edges["e"].Sequence != 0 {
		t.Error("the edge would hear of a cursor that is not saved")
	}
	r.check(os.Rename(dir+".away", dir))
	r.check(s.save(out))
	r.expectSaved(1)
}
