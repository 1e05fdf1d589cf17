package policy

// K holds the constants still being tried.
var K = struct {
	Credit, Behind, Plead, Margin, Share, Msg, FullMsg, Tight, TollCap, Comfort, TollT, Push, Reserve, Gap, Pow, GuardT, Guard, Sure, Swing, May, MayT, Grace, Drift, Pipe, Below, A, B, C, D float64
}{Credit: 6, Behind: 1, Plead: 4, Margin: 1.5, Share: 0.3, Msg: 1e-4, FullMsg: 0.1, Tight: 0.9, TollCap: 0.025, Comfort: 1.5, TollT: 1, Push: 1, Reserve: 0, Gap: 6, A: 0.35, B: 0.8, C: 0.5, D: 0.7, Drift: 0, Pipe: 1, Pow: 2, GuardT: 0, Guard: 2, Sure: 0.1, Swing: 1, May: 4, MayT: 10, Grace: 200, Below: 12}
