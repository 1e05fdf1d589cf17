package clock

import (
	"math/rand/v2"
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	calmPeriod  = time.Second            // A trusted clock pings one peer this often.
	firstPeriod = 50 * time.Millisecond  // An untrusted clock pings all peers this often at first,
	slowPeriod  = 400 * time.Millisecond // and backs off to this.
)

// maxSlip is how far freezes can leave a trusted clock behind a sound wall clock: it was just
// within Tolerance of a peer whose wall clock errs the other way, and has since missed less than a jump.
const maxSlip = Tolerance + 2*Accuracy + jump

// pings is the schedule of questions to peers.
type pings struct {
	rand    *rand.Rand
	nonce   uint64    // It changes whenever replies to earlier pings must no longer count.
	askedAt unit.Mono // It last changed then.
	settled origin    // This is the wall clock's origin when the nonce last changed.
	dip     origin    // This is its earliest origin since then.
	cursor  int       // This is the peer that a trusted clock pinged last.
	period  time.Duration
	pingAt  unit.Mono
	pingAll bool
	pinged  unit.Instant // These are the clocks at the latest ping.
}

// Poll sends the pings that are due, and returns when the next one is.
func (c *Clock) Poll(send func(unit.NodeID, *wire.Ping)) unit.Mono {
	if c.peers == 0 {
		return unit.Never
	}
	if c.mono < c.pingAt {
		return c.pingAt
	}
	c.callStandIns()
	c.cursor, c.pinged = (c.cursor+1)%c.asked, unit.Instant{Wall: c.wall + unit.Time(c.mono), Mono: c.mono}
	for i, s := range c.samples[:c.asked] {
		vague := c.fresh(s) && s.margin > Accuracy // A slow reply delays every expiry until it is replaced.
		if c.pingAll || !c.trusted || i == c.cursor || vague {
			send(s.peer, c.Question())
		}
	}
	c.pingAll, c.pingAt = false, c.mono.Add(calmPeriod)
	if !c.trusted {
		c.pingAt, c.period = c.mono.Add(c.period), min(2*c.period, slowPeriod)
	}
	return c.pingAt
}

// Retry asks again at once if the clock is waiting for its peers, and this is one of them.
func (c *Clock) Retry(peer unit.NodeID) {
	if !c.trusted && slices.ContainsFunc(c.samples[:c.asked], func(s sample) bool { return s.peer == peer }) {
		c.pingAt = c.mono
	}
}

// Answer returns the reply to a ping. A node that is unsure offers its wall clock, or a
// cluster in which every node has just started could never agree.
func (c *Clock) Answer(p *wire.Ping) *wire.Pong {
	pong := &wire.Pong{Nonce: p.Nonce, Sent: p.Sent, Time: c.now, Trusted: c.vouches(), Wall: c.wall + unit.Time(c.mono)}
	if !pong.Trusted {
		pong.Time = pong.Wall
	}
	return pong
}

// vouches reports whether another node or process may rely on this clock's time.
func (c *Clock) vouches() bool { return c.trusted && !c.borrowed }

// heardOut reports whether every peer has answered, or has had the time to.
func (c *Clock) heardOut() bool {
	return c.mono.Sub(c.askedAt) >= slowPeriod || !slices.ContainsFunc(c.samples[:c.peers], func(s sample) bool { return !c.fresh(s) })
}

func (c *Clock) askAfresh() {
	for i := range c.samples {
		c.samples[i].taken = false
	}
	c.pingAfresh()
}

func (c *Clock) pingAfresh() {
	c.settled, c.dip, c.nonce = c.wall, c.wall, c.rand.Uint64()
	c.askedAt, c.pingAt, c.pingAll, c.period = c.mono, c.mono, true, firstPeriod
}
