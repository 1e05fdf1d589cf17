package server

import (
	"sync"
	"sync/atomic"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// dateRequests keeps a request for a date out of the metrics and the recent rejections, unless nothing else comes of its call.
type dateRequests struct {
	ageing atomic.Bool // A timer is set, as it is whenever any is held.
	mu     sync.Mutex
	held   call.DateRequests[tenantsID, *call.Answer]
}

type tenantsID struct {
	tenant unit.Tenant
	id     string
}

func idIn(a *call.Answer) tenantsID { return tenantsID{a.Reservation.Tenant, a.Reservation.ID} }

// awaitsDate takes the answer to a Reserve, and reports whether it is too early to call that a rejection.
func (a *admission) awaitsDate(answer *call.Answer) bool {
	d := &a.dates
	if answer.EdgeTime == 0 && !d.ageing.Load() {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if answer.EdgeTime == 0 {
		d.held.Settle(idIn(answer))
		return false
	}
	if !d.ageing.Swap(true) {
		time.AfterFunc(call.DatePatience, a.ageDateRequests)
	}
	r := &answer.Reservation
	own := withRequest(*answer, &call.Request{
		ID: kept(r.ID), Tenant: unit.Tenant(kept(string(r.Tenant))), Owner: kept(r.Owner), Class: kept(r.Class), Path: kept(r.Path), Rate: r.Rate,
	})
	own.Reservation.Links = r.Links
	return d.held.Hold(idIn(own), own)
}

func (a *admission) ageDateRequests() {
	d := &a.dates
	d.mu.Lock()
	final := d.held.Age()
	if d.held.Empty() {
		d.ageing.Store(false)
	} else {
		time.AfterFunc(call.DatePatience, a.ageDateRequests)
	}
	d.mu.Unlock()
	for _, rejection := range final {
		a.turnedDown(call.Reserve, rejection)
	}
}
