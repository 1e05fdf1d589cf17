package policy

// K holds the constants still being tried.
var K = struct {
	Credit, Plead, Margin, Share, Msg, Tight, TollCap, Comfort, TollT, Push, Reserve, Gap, A, B, C, D float64
}{Credit: 2, Plead: 4, Margin: 1.5, Share: 0.3, Msg: 1, Tight: 0.7, TollCap: 0.02, Comfort: 3, TollT: 1, Push: 1e-4, Reserve: 0.1, Gap: 3}
