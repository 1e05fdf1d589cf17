package admit

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// This file moves reservations that each need the room of another. Their records share a frame, so no fault leaves one moved without the rest.

// movers is reservations that are being moved in a trial.
type movers struct {
	trial *charge.Trial
	moves []*routes.Move // There is one for each of them.
	gains []*quota.Share
	room  map[*quota.Share]unit.Kbps // The least important of them that gains a share could take this much of it before the trial.
}

// exchange moves a reservation that lacks some quota by itself, together with those that are in its way.
// It returns zero if they have moved, and otherwise the least quota that would be of use to it.
func (d *Desk) exchange(k book.Key, old book.Entry, alone unit.Kbps) (lacks unit.Kbps) {
	from := d.Router.RouteOf(&old)
	for _, s := range from.Shares {
		if !s.Down && !from.Home.Crosses(s) {
			d.Router.NoteLeaver(s, k)
		}
	}
	if !slices.ContainsFunc(from.Home.Shares, func(s *quota.Share) bool { return len(d.Router.Leavers(s)) > 0 }) {
		return alone
	}
	x := movers{trial: d.BeginTrial(k, routes.MostExchanged), room: map[*quota.Share]unit.Kbps{}}
	defer x.trial.Close()
	lacks = min(alone, d.gather(&x, k, from.Home))
	x.trial.TakeBack()
	if lacks == 0 {
		x.trial.Commit()
		for _, m := range x.moves {
			m.MovedAt = d.Clock.Mono()
		}
	}
	return lacks
}

// gather tries a reservation's move, and then those of others until all fit. It returns the least quota
// on that one's new route with which some of them would have.
func (d *Desk) gather(x *movers, k book.Key, home *routes.Route) (lacks unit.Kbps) {
	lacks = quota.NoRate
	for joined := d.join(x, k); joined; {
		var short *quota.Share
		var most unit.Kbps
		for _, s := range x.gains {
			switch net := x.trial.Quota.Net(s); {
			case net <= x.room[s]:
			case home.Crosses(s):
				short, most = s, max(most, net)
			default: // The move that gains this share asks for it.
				short, most = s, quota.NoRate
			}
		}
		if lacks = min(lacks, most); lacks == 0 || len(x.moves) == routes.MostExchanged {
			break
		}
		joined = d.joinLeaver(x, short)
	}
	return lacks
}

func (d *Desk) joinLeaver(x *movers, of *quota.Share) (joined bool) {
	for _, k := range d.Router.Leavers(of) {
		if joined = d.join(x, k); joined {
			break
		}
	}
	return joined
}

// join tries the move of a reservation, if it waits for nothing but quota.
func (d *Desk) join(x *movers, k book.Key) (joined bool) {
	d.Pacer.Spend(work.Lookup)
	old, state := d.Find(k)
	if state != book.Live || old.Expires <= d.Clock.Now() {
		return false
	}
	m := d.Router.RouteOf(&old).Move
	if m == nil || !m.Movable {
		return false
	}
	c := d.choiceFrom(k, old)
	was := c.Holding
	c.goHome()
	d.Pacer.Spend(c.weighingCost())
	if d.barred(c, &was, old) != nil {
		return false
	}
	for _, s := range c.Route.Shares {
		if c.More(s, &was) <= 0 {
			continue
		}
		room := max(x.trial.Quota.RoomBefore(s, m.Rank), 0)
		if known, gained := x.room[s]; gained {
			room = min(room, known)
		} else {
			x.gains = append(x.gains, s)
		}
		x.room[s] = room
	}
	d.Admit(k, &c.Change, &was, old, call.Moved)
	x.moves = append(x.moves, m)
	return true
}
