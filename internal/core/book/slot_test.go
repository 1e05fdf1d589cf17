package book

import (
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// Each bit of a number turns on one thing that a slot has no room for.
func entryWith(bits int) (text []byte, e Entry) {
	has := func(bit int) uint64 { return uint64(bits >> bit & 1) }
	e = Entry{Rate: 8000 + unit.Kbps(has(0))*call.MaxRate, Began: 1 << 60, Asked: has(1) * 77, Sequence: call.Sequence(has(2) * 99), Stranded: has(3) == 1}
	e.Revision = call.FirstRevision(e.Began) + call.Revision(has(4))
	return AppendText(nil, &e, "id", "group"[:5*has(5)], ""), e
}

func TestAnEntryMayChangeFromAnyShapeToAnyOther(t *testing.T) {
	const shapes = 1 << 6
	for _, tenant := range []unit.Tenant{unit.DefaultTenant, "isp"} {
		b, k := New(), KeyIn(tenant, "id")
		for step := range 2 * shapes * shapes {
			text, want := entryWith([]int{step / 2 / shapes, step / 2 % shapes}[step%2])
			text = AppendTenant(text, &want, tenant)
			b.PutBytes(k, text, want)
			if got, state := b.Find(k); state != Live || got != want || string(b.Text(k)) != string(text) || b.Sequenced() != int(min(want.Sequence, 1)) {
				t.Fatalf("%+v with %q reads as %+v with %q", want, text, got, b.Text(k))
			}
			b.Scan(0, 1, func(found Key, _ []byte, _ Entry) {
				if found != k {
					t.Fatalf("%+v is scanned under another key", want)
				}
			})
		}
		if b.End(k, 1); b.Vacant(tenant) != 0 || b.Memory() != tombstoneMemory {
			t.Fatalf("its end leaves %d bytes, and %d vacant", b.Memory(), b.Vacant(tenant))
		}
	}
}
