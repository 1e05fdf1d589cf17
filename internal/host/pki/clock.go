package pki

import (
	"crypto/x509"
	"time"
)

// CorrectClock says how far the machine's wall clock is behind the time that the node's peers have confirmed. Certificates
// are judged by the latter, or one wrong wall clock would turn every peer away.
func (i *Identity) CorrectClock(behind time.Duration) { i.behind.Store(int64(behind)) }

func (i *Identity) clock() time.Time { return time.Now().Add(time.Duration(i.behind.Load())) }

// now is the time by which peers are judged. A clock that reads before this node's own certificate has been reset, as by a flat battery.
func (i *Identity) now() time.Time {
	now, own := i.clock(), i.certificate().Leaf
	if now.Before(own.NotBefore) {
		return own.NotBefore.Add(min(backdate, own.NotAfter.Sub(own.NotBefore)))
	}
	return now
}

// noteAccepted takes the certificate of a node that has called. It sends that only once it has accepted this node's, by its own clock.
func (i *Identity) noteAccepted(peer *x509.Certificate) {
	if own := i.certificate().Leaf; !i.inDate(own) && i.trust.Load().verify(peer, peer.NotBefore) == nil {
		i.accepted.Store(own)
	}
}

// ClockDisputed reports whether a peer has accepted this node's certificate although the time here is outside its dates.
// If that time is after them it completes no handshake, so it can learn in no other way that its clock disagrees.
func (i *Identity) ClockDisputed() bool {
	own := i.accepted.Load()
	if own != nil && i.inDate(own) {
		i.accepted.CompareAndSwap(own, nil)
		return false
	}
	return own != nil
}

func (i *Identity) inDate(c *x509.Certificate) bool {
	now := i.clock()
	return !now.Before(c.NotBefore) && !now.After(c.NotAfter)
}
