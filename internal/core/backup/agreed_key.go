package backup

import "headroom/internal/core/wire"

// AgreedKey returns the log's key if home has committed it, or else nil.
func (s *Shipper) AgreedKey() *wire.LogKey {
	if !s.roll.agreed(s.homeGroup()) {
		return nil
	}
	return s.roll.Wanted.Key
}
