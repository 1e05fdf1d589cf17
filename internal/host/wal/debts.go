package wal

import (
	"maps"
	"slices"
	"sync"
)

// debt is what the journal has synced for one file, and the file may lack.
type debt struct {
	due     []span // The checkpoint that is under way has these, or an earlier one failed to write them.
	fresh   []span // These came later.
	twice   bool
	failure error // It says why the last checkpoint could not pay.
}

// debts has them by their paths within the logs' folder. It owns their bytes, which it writes over, and uses again once they are paid.
type debts struct {
	mu    sync.Mutex
	files map[string]*debt
}

func (d *debts) add(records []record) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range records {
		f := d.files[r.path]
		if f == nil {
			f = &debt{}
			d.files[r.path] = f
		}
		f.twice = f.twice || r.twice
		n := len(f.fresh)
		switch {
		case n > 0 && f.fresh[n-1].end() == r.offset:
			f.extend(r.data)
		case n > 0 && f.fresh[n-1].offset == r.offset && len(f.fresh[n-1].data) == len(r.data): // As a receipt does, in every commit.
			copy(f.fresh[n-1].data, r.data)
		default:
			f.fresh = append(f.fresh, span{offset: r.offset})
			f.extend(r.data)
		}
	}
}

// sheetBytes is the size of the buffers that hold a busy log's debt. It is a number of whole blocks, so a lead lies within one.
const sheetBytes = 64 << 10

var sheets = sync.Pool{New: func() any { return new([sheetBytes]byte) }}

// extend adds bytes to the last fresh span, and goes on in a new one at each multiple of sheetBytes.
func (f *debt) extend(data []byte) {
	for len(data) > 0 {
		last := &f.fresh[len(f.fresh)-1]
		if len(last.data) > 0 && last.end()%sheetBytes == 0 {
			f.fresh = append(f.fresh, span{sheets.Get().(*[sheetBytes]byte)[:0], last.end()})
			continue
		}
		n := min(len(data), sheetBytes-last.end()%sheetBytes)
		if len(last.data)+n > max(cap(last.data), blockSize) {
			last.data = append(sheets.Get().(*[sheetBytes]byte)[:0], last.data...)
		}
		last.data, data = append(last.data, data[:n]...), data[n:]
	}
}

// recycle clears the sheets, so that a use after this shows at once.
func recycle(paid []span) {
	for _, s := range paid {
		if cap(s.data) == sheetBytes {
			clear(s.data)
			sheets.Put((*[sheetBytes]byte)(s.data[:sheetBytes]))
		}
	}
}

// withLeads appends the records of some entries. A lead is left out if the next checkpoint has it already.
func (d *debts) withLeads(records []record, entries []entry) []record {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range entries {
		lead := record{e.path, span{e.lead, e.offset - len(e.lead)}, e.twice}
		var last span
		if f := d.files[e.path]; f != nil && len(f.fresh) > 0 {
			last = f.fresh[len(f.fresh)-1]
		}
		if len(lead.data) > 0 && (last.offset > lead.offset || last.end() != lead.end()) {
			records = append(records, lead)
		}
		records = append(records, e.record)
	}
	return records
}

// close makes all debts due.
func (d *debts) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.files {
		f.due, f.fresh = uncovered(slices.Concat(f.due, f.fresh)), nil
	}
}

// uncovered leaves out the spans that a later one replaces. Otherwise a debt would double each time that it is replayed and committed again.
func uncovered(spans []span) (kept []span) {
	for i, s := range spans {
		if !slices.ContainsFunc(spans[i+1:], func(later span) bool { return later.offset <= s.offset && s.end() <= later.end() }) {
			kept = append(kept, s)
		}
	}
	return kept
}

func (d *debts) paths() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.files))
}

// to returns what a file is owed. It is for a checkpoint: what is due is valid until note, and what is fresh until add.
func (d *debts) to(path string) debt {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.files[path]
	if f == nil {
		return debt{}
	}
	return debt{f.due, slices.Clone(f.fresh), f.twice, f.failure}
}

// copyOf returns a copy of what a file is owed between two places, oldest first.
func (d *debts) copyOf(path string, from, to int) (owed []span) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.files[path]; f != nil {
		for _, s := range slices.Concat(f.due, f.fresh) {
			if s.offset < to && s.end() > from {
				s = s.cut(from, to)
				owed = append(owed, span{slices.Clone(s.data), s.offset})
			}
		}
	}
	return owed
}

// failure says why a file is to get no more writes for now.
func (d *debts) failure(path string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.files[path]; f != nil {
		return f.failure
	}
	return nil
}

// unpaid returns the files that do not take their writes.
func (d *debts) unpaid() []string {
	return slices.DeleteFunc(d.paths(), func(path string) bool { return d.failure(path) == nil })
}

// note takes the result of paying what was due to a file.
func (d *debts) note(path string, left []span, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.files[path]
	if err == nil {
		recycle(f.due)
		left = nil
	}
	f.due, f.failure = left, err
	if len(f.due)+len(f.fresh) == 0 {
		delete(d.files, path)
	}
}
