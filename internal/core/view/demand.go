package view

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

const (
	// DemandWindow is how far back a Demand looks.
	DemandWindow = time.Minute
	// mostAskers bounds a Demand's memory, at 40 bytes each.
	mostAskers = 1024
)

// Demand is the sum of the rates that were asked for in the last DemandWindow. Each asker counts once, with its latest rate.
// The zero Demand is empty.
//
// It is exact for up to 896 askers. Beyond that it keeps a sample, chosen by the askers' hashes so that a retry is chosen
// as its first try was. A rate below the threshold is kept with the odds rate/threshold, and then counts as the threshold.
// See journal/what-operators-are-told.md.
type Demand struct {
	asks      []ask // Sorted by asker.
	threshold unit.Kbps
}

// Asker has uniform hashes of an id and of the group that it asks to be in, or zero for none. A group's members would share
// one stream, so they count as one asker.
type Asker struct{ ID, Group uint64 }

type ask struct {
	asker        uint64
	onlyID       uint64 // Zero if several have asked for the group.
	at           unit.Mono
	rate, weight unit.Kbps
}

func (a *ask) isSampledAt(threshold unit.Kbps) bool {
	needed, _ := bits.Mul64(a.asker, uint64(threshold))
	return uint64(a.rate) > needed
}

// Add counts a request.
func (d *Demand) Add(now unit.Mono, by Asker, rate unit.Kbps) {
	a := ask{cmp.Or(by.Group, by.ID), by.ID, now, rate, max(rate, d.threshold)}
	if by.Group != 0 {
		d.withdraw(by)
	}
	if !a.isSampledAt(d.threshold) {
		return
	}
	i, known := slices.BinarySearchFunc(d.asks, a.asker, func(a ask, asker uint64) int { return cmp.Compare(a.asker, asker) })
	if known {
		if d.asks[i].onlyID != by.ID {
			a.onlyID = 0
		}
		d.asks[i] = a
		return
	}
	if d.asks = slices.Insert(d.asks, i, a); len(d.asks) == mostAskers {
		d.forget(now)
		d.thin()
	}
}

// withdraw drops what else an id alone has asked for. It is a plain loop, since slices.DeleteFunc takes several times as long.
func (d *Demand) withdraw(by Asker) {
	asks := d.asks
	for i := range asks {
		if asks[i].onlyID == by.ID && asks[i].asker != by.Group {
			d.asks = slices.Delete(asks, i, i+1)
			return
		}
	}
}

// thin raises the threshold until enough askers can come that the next pass is far off.
func (d *Demand) thin() {
	const highest = 1 << 50 // Past this, sums could overflow. Only askers that were picked for their hashes are left by then.
	for len(d.asks) > mostAskers*7/8 && d.threshold < highest {
		d.threshold = max(d.threshold+d.threshold/2, d.asks[0].rate/64, 2)
		d.asks = slices.DeleteFunc(d.asks, func(a ask) bool { return !a.isSampledAt(d.threshold) })
	}
	d.asks = d.asks[:min(len(d.asks), mostAskers*7/8)]
	for i := range d.asks {
		d.asks[i].weight = max(d.asks[i].weight, d.threshold)
	}
}

// forget drops what has left the window, and stops sampling once there is room again.
func (d *Demand) forget(now unit.Mono) {
	d.asks = slices.DeleteFunc(d.asks, func(a ask) bool { return now.Sub(a.at) >= DemandWindow })
	switch {
	case len(d.asks) == 0:
		*d = Demand{}
	case len(d.asks) < mostAskers/4:
		d.threshold = 0
	}
}

// Sum returns the demand.
func (d *Demand) Sum(now unit.Mono) (sum unit.Kbps) {
	d.forget(now)
	for i := range d.asks {
		sum += d.asks[i].weight
	}
	return sum
}

// Len is how many askers Sum must look at.
func (d *Demand) Len() int { return len(d.asks) }
