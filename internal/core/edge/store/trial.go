package store

// trial is changes that are made to the book, and are all to be taken back. None of them is recorded.
type trial struct {
	underWay bool
	undated  int // So many tombstones waited for a date before it.
}

// Try begins a trial.
func (rec *Store) Try() {
	rec.trial = trial{underWay: true, undated: len(rec.undated)}
	rec.Book.BeginUndo()
}

// Undo ends it, and leaves the image as it was.
func (rec *Store) Undo() {
	rec.Book.Undo()
	rec.undated = rec.undated[:rec.trial.undated]
	rec.trial = trial{}
}
