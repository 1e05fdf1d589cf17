package wal

import "slices"

// With a journal, a writer touches no file to save a frame. Its writes become entries, and once those are committed the frame is saved.
// It fills no slots then, since both the journal and its checkpoints write twice.

// enterBuffer turns the buffer into an entry.
func (w *writer) enterBuffer() {
	s := w.current()
	var lead []byte
	if s.mirrored {
		lead = s.tail[blockStart(len(s.tail)):]
	}
	pieces := w.takeBuffer()
	w.enter(s.path, pieces, s.mirrored).lead = lead
}

func (w *writer) enter(path string, s span, twice bool) *entry {
	from := len(w.entryBytes)
	if w.entryBytes = append(w.entryBytes, s.data...); len(w.entries) == 0 {
		w.entries = w.fewEntries[:0]
	}
	w.entries = append(w.entries, entry{record: record{w.journal.within(path), span{slices.Clip(w.entryBytes[from:]), s.offset}, twice}})
	return &w.entries[len(w.entries)-1]
}

// enterRest completes the entries of the staged frames. The receipt comes last, so no start finds it without them.
func (w *writer) enterRest() error {
	if err := w.flush(); err != nil {
		return w.rewindOn(err)
	}
	if w.mirrored && w.receipt != nil && w.refusal(w.receiptPath) == nil {
		w.enter(w.receiptPath, span{data: receiptOf(w.slot[:0], w.tip.seq)}, false)
	}
	return nil
}

// entered takes the result of committing all the entries, and returns how many more frames may be reported.
func (w *writer) entered(err error) (frames int, _ error) {
	if err != nil {
		return 0, w.rewindOn(err)
	}
	w.dropEntries()
	w.release()
	frames, w.unreported = w.unreported, 0
	return frames, nil
}

// dropEntries is for when no commit has any of them. The journal keeps copies of its own.
func (w *writer) dropEntries() {
	clear(w.fewEntries[:])
	clear(w.entryBytes)
	if w.entries, w.entryBytes = nil, w.entryBytes[:0]; cap(w.entryBytes) > writeStep {
		w.entryBytes = nil
	}
}

// syncInJournal is sync for a writer that has a journal, in commits of its own.
func (w *writer) syncInJournal() (frames int, err error) {
	w.findReceipt()
	if err := w.enterRest(); err != nil {
		return 0, err
	}
	return w.entered(w.journal.save(w.entries))
}

// prepared reports whether the next frame can be staged and entered without a wait for the disk.
func (w *writer) prepared() bool {
	return len(w.unsaved) == 0 || w.unsaved[0].Twice == w.mirrored && !w.lacksReceipt()
}

// lacksReceipt is false before the log has a segment, since it may have no folder either.
func (w *writer) lacksReceipt() bool {
	return w.mirrored && w.receipt == nil && w.receiptFailure == nil && (len(w.live) > 0 || w.pool.hasSpare())
}

// prepare sees to it that prepared holds.
func (w *writer) prepare() error {
	if len(w.unsaved) > 0 && w.unsaved[0].Twice != w.mirrored {
		if err := w.setMirrored(!w.mirrored); err != nil {
			return w.rewindOn(err)
		}
	}
	w.findReceipt()
	return nil
}

func (w *writer) findReceipt() {
	if !w.lacksReceipt() {
		return
	}
	w.receipt, w.receiptFailure = openReceipt(w.pool.fs, w.receiptPath)
}
