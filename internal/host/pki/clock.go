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
	now, latest := i.clock(), i.certificate().Leaf
	if !now.Before(latest.NotBefore) {
		return now
	}
	if peer := i.newest.Load(); peer != nil && peer.NotBefore.After(latest.NotBefore) {
		latest = peer
	}
	return latest.NotBefore.Add(min(backdate, latest.NotAfter.Sub(latest.NotBefore)))
}

// noteIssue takes a caller's certificate that has not begun yet. If it is this cluster's, it gives a reset clock a later day to go by.
func (i *Identity) noteIssue(peer *x509.Certificate) {
	if peer.NotBefore.After(i.now()) && i.trust.Load().verify(peer, peer.NotBefore) == nil {
		i.newest.Store(peer)
	}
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
