package pki

import "time"

// CorrectClock says how far the machine's wall clock is behind the time that the node's peers have confirmed. Certificates
// are judged by the latter, or one wrong wall clock would turn every peer away.
func (i *Identity) CorrectClock(behind time.Duration) { i.behind.Store(int64(behind)) }

func (i *Identity) now() time.Time { return time.Now().Add(time.Duration(i.behind.Load())) }
