package exchange

// Resumption counts the processes of one boot that have continued an earlier one's exchanges.
type Resumption uint32

// numbersEach is more messages than a process can send to one peer: a thousand a second for 34 years.
const numbersEach = 1 << 40

// Resume continues an exchange that an earlier process of the same boot had begun, with numbers that none
// of those can have reached. A clock would not do for that, as it may be another time namespace's.
func (e *End) Resume(nth Resumption) {
	e.sent = uint64(nth) * numbersEach
	e.Restart()
}
