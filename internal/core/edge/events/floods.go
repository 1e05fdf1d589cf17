package events

import (
	"maps"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/shelf"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A tenant floods an edge if its events alone would fill the room for volumes within call.KeptEventsFor. It may be this
// part of the room ahead of that pace.
const burstPart = 64

// floods finds the tenants whose events are to give way before the others'.
type floods struct {
	backlog  map[unit.Tenant]*int // Each is so many bytes ahead of the pace.
	judgedAt unit.Mono
}

func (f *floods) count(tenant []byte, bytes int) {
	backlog := f.backlog[unit.Tenant(tenant)]
	if backlog == nil {
		backlog = new(int)
		f.backlog[unit.Tenant(tenant)] = backlog
	}
	*backlog += bytes
}

// recall takes the tenants that an earlier run found flooding at some time. Otherwise each start would give them a new burst.
func (f *floods) recall(flooders wire.TenantList, at unit.Mono, burst int) {
	f.judgedAt = at
	for tenant := range flooders.All() {
		f.backlog[unit.Tenant(tenant)] = new(2 * burst)
	}
}

// judge lists the tenants that are flooding, as far as a volume's label has room for them.
func (f *floods) judge(now unit.Mono, room, burst int) (flooders wire.TenantList) {
	paced := int(float64(room) * float64(min(now.Sub(f.judgedAt), call.KeptEventsFor)) / float64(call.KeptEventsFor))
	f.judgedAt = now
	for _, tenant := range slices.Sorted(maps.Keys(f.backlog)) {
		backlog := f.backlog[tenant]
		*backlog = min(*backlog-paced, 2*burst) // A flood that has ended is soon forgotten.
		switch longer := flooders.With(string(tenant)); {
		case *backlog <= 0:
			delete(f.backlog, tenant)
		case *backlog > burst && len(longer) <= shelf.MaxFlooderBytes:
			flooders = longer
		}
	}
	return flooders
}
