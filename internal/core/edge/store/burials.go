package store

import (
	"slices"

	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// A tombstone does not say whose it is. So the log counts each tenant's, and a start charges it for them again.

// burials has a count for each tenant and time.
type burials []record.Burials

// After returns the counts of the tombstones that outlast a time.
func (all *burials) After(t unit.Time) []record.Burials {
	return slices.DeleteFunc(slices.Clone(*all), func(b record.Burials) bool { return b.Until < t })
}

// of returns one count. A new one takes the place of those that are over.
func (all *burials) of(tenant unit.Tenant, until, now unit.Time) *record.Burials {
	for i, b := range slices.Backward(*all) {
		if b.Until == until && b.Tenant == tenant {
			return &(*all)[i]
		}
	}
	*all = append(all.After(now), record.Burials{Tenant: tenant, Until: until})
	return &(*all)[len(*all)-1]
}

// CountBurials logs that a tenant has so many more tombstones that last until some time.
func (rec *Store) CountBurials(tenant unit.Tenant, until unit.Time, more int) {
	if rec.trial.underWay {
		return
	}
	rec.pacer.Spend(work.Change)
	b := rec.Burials.of(tenant, until, rec.Watermark)
	b.Count += more
	rec.enc.Note(record.NoteBurials, b)
}
