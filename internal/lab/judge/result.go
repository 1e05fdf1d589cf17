package judge

import (
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// Result is the verdict on a run and all its figures. Its JSON form is what --json prints.
// Shares and fills are fractions of one.
type Result struct {
	Name       string      `json:"name"`
	Source     string      `json:"source"`
	Pass       bool        `json:"pass"`
	Violations []Violation `json:"violations"`

	Edges    int     `json:"edges"`
	Links    int     `json:"links"`
	Thin     int     `json:"thin_links"`
	Duration Seconds `json:"duration_s"`
	Habits   Habits  `json:"habits,omitzero"`

	Standing     Standing     `json:"standing"`
	Answers      Answers      `json:"answers"`
	Safety       Safety       `json:"safety"`
	FalseRejects FalseRejects `json:"false_rejects"`
	Retries      Retries      `json:"retries"`
	Fallbacks    Fallbacks    `json:"fallbacks,omitzero"`
	Renewals     Renewals     `json:"renewals,omitzero"`
	Classes      []Class      `json:"classes,omitempty"`
	Cuts         []Cut        `json:"fibre_cuts,omitempty"`
	Latency      Latencies    `json:"latency"`
	Ideal        Ideal        `json:"ideal"`
	Focus        Focus        `json:"focus"`
	Events       []Event      `json:"events"`
	Clock        Clock        `json:"clock"`
	Counters     *Counters    `json:"node_counters,omitempty"`
	Timeline     []Second     `json:"timeline"`
	PerEdge      []Edge       `json:"per_edge"`
	PerLink      []Link       `json:"per_link"` // those that refused most come first
}

// Seconds is a span of time, or an instant counted from the run's zero.
type Seconds float64

// Millis is a span of time in milliseconds.
type Millis float64

func seconds(d time.Duration) Seconds { return Seconds(d.Seconds()) }
func millis(d time.Duration) Millis   { return Millis(d.Seconds() * 1000) }

// Ratio is N out of Of.
type Ratio struct {
	N  int64 `json:"n"`
	Of int64 `json:"of"`
}

// Share is N/Of, or zero if there was nothing to count.
func (r Ratio) Share() float64 { return share(r.N, r.Of) }

// PerMillion is the share in millionths.
func (r Ratio) PerMillion() float64 { return r.Share() * 1e6 }

func (r *Ratio) count(hit bool) {
	r.Of++
	if hit {
		r.N++
	}
}

func share[T ~int | ~int64 | ~uint64 | ~float64](n, of T) float64 {
	if of == 0 {
		return 0
	}
	return float64(n) / float64(of)
}

// Standing counts the reservations made before the clock started.
type Standing struct {
	Planned     int64 `json:"planned"`
	Placed      int64 `json:"placed"`
	IdealPlaced int64 `json:"ideal_placed"`
}

// Answers counts first answers to the requests of the run proper.
type Answers struct {
	Requests int64            `json:"requests"`
	Admitted int64            `json:"admitted"`
	Rejected int64            `json:"rejected"`
	Reasons  map[string]int64 `json:"reasons"`
	Failed   int64            `json:"failed"`    // errors and silence from healthy edges
	EdgeDown int64            `json:"edge_down"` // the same from killed, paused or impaired ones
}

// Safety is the evidence for the hard promises.
type Safety struct {
	PeakFill   float64 `json:"peak_fill"` // of the fullest link, by the clocks as read
	PeakLink   string  `json:"peak_link"`
	ReadBack   bool    `json:"read_back"`
	LiveReads  int64   `json:"live_reads"`
	EndedReads int64   `json:"ended_reads"`
	EventsOf   int64   `json:"events_checked_of,omitempty"` // requests whose events were all read
	Unreached  int64   `json:"unreached"`                   // live at the end on an edge that was down or cut off, and not read

	// Admits and releases that a lost disk took before a backup had them, and how long before
	// the crash the oldest was acknowledged.
	WipedAdmits   int64  `json:"wiped_admits"`
	WipedReleases int64  `json:"wiped_releases"`
	OldestWiped   Millis `json:"oldest_wiped_ms"`

	// MovedBy says how quota is known to have moved: "record", "counters" or "".
	MovedBy string `json:"quota_moved_by"`
}

// FalseRejects counts rejections that a link's fill did not call for.
type FalseRejects struct {
	Whole       Window      `json:"whole_run"`
	Settled     Window      `json:"settled"`
	AfterRetry  Window      `json:"after_retry"` // by last answers, as callers that retry or wait see the whole run
	SettledTime Seconds     `json:"settled_s"`
	WorstSecond WorstSecond `json:"worst_second"`
	HotEdge     Ratio       `json:"hot_edge"`
	TopLinks    []LinkBlame `json:"top_links"`
}

// Window is the false rejects in some of the run's time. All three are out of every request
// in that time. A false reject is thin if the link that its answer names is.
type Window struct {
	All     Ratio `json:"all"`
	Thin    Ratio `json:"thin"`
	NotThin Ratio `json:"not_thin"`
}

// WorstSecond is the second in which one edge had the most false rejects.
type WorstSecond struct {
	Edge   string `json:"edge"`
	Second int    `json:"second"`
	Ratio
}

// LinkBlame is the false rejects that named one link, and how full it then was.
type LinkBlame struct {
	Link     string           `json:"link"`
	Thin     bool             `json:"thin"`
	Sharers  int              `json:"sharers"`
	Count    int64            `json:"count"`
	Settled  int64            `json:"settled"`
	MinFill  float64          `json:"min_fill"`
	MeanFill float64          `json:"mean_fill"`
	Reasons  map[string]int64 `json:"reasons"`
}

// Retries is the success of the one retry: at retryAfter, or at once and with a wait.
type Retries struct {
	Mode    string  `json:"mode"`
	Wait    Millis  `json:"wait_ms,omitempty"`
	Latency Latency `json:"latency"`  // from when a request was due until its retry's answer
	All     Ratio   `json:"all"`      // admitted, of the retries sent
	OfFalse Ratio   `json:"of_false"` // admitted on retry, of all false rejects, retried or not
	OfThin  Ratio   `json:"of_thin"`  // the same on thin links
}

// Fallbacks counts, among the admits of requests with options, those of a lesser option.
type Fallbacks struct {
	Taken Ratio `json:"taken"`
	False Ratio `json:"false"` // a better option had room, on links that were under 95% live
	Ideal Ratio `json:"ideal"`
}

// Habits is what callers did to be rejected less often. With any of it, the false rejects are not the headline's.
type Habits struct {
	Hint         Millis    `json:"hint_ms,omitempty"`
	TopologyWait Millis    `json:"topology_wait_ms,omitempty"`
	Waited       Ratio     `json:"waited,omitzero"` // Only the simulator can tell.
	Lowest       unit.Kbps `json:"lowest_kbps,omitempty"`
	Raised       Ratio     `json:"raised,omitzero"`     // of those that started low
	RaiseTime    Latency   `json:"raise_time,omitzero"` // from the admit
}

// Class is one class's odds of admission on the first answer.
type Class struct {
	Name      string `json:"name"`
	Odds      Ratio  `json:"odds"`
	IdealOdds Ratio  `json:"ideal_odds"`
}

// Latency is a distribution, to within 1%.
type Latency struct {
	Count int64  `json:"count"`
	P50   Millis `json:"p50_ms"`
	P99   Millis `json:"p99_ms"`
	P999  Millis `json:"p999_ms"`
	Max   Millis `json:"max_ms"`
}

// Latencies run from the instant a request was due to its first answer. They leave out only
// requests to an edge that was killed or paused.
type Latencies struct {
	Fleet     Latency `json:"fleet"`
	Admits    Latency `json:"admits"` // those that waited for a sync
	Worst     Latency `json:"worst"`  // the edge with the highest p99
	WorstEdge string  `json:"worst_edge"`
	Hot       Latency `json:"hot_edge"`
	SendDelay Latency `json:"send_delay"` // the part that the load generator itself caused
	Tail      Tail    `json:"tail"`
}

// Ideal sets the run beside a central broker that has no delay.
type Ideal struct {
	Rejects       Ratio   `json:"rejects"`
	ActualRejects Ratio   `json:"actual_rejects"` // first answers other than an admit
	Carried       float64 `json:"carried"`        // live bandwidth over time, as a share of the ideal's
	CarriedNew    float64 `json:"carried_new"`    // the same without standing reservations
	Past90        int     `json:"links_past_90"`
	Past95        int     `json:"links_past_95"`
	ActualPast90  int     `json:"actual_links_past_90"`
	ActualPast95  int     `json:"actual_links_past_95"`

	// The edge whose odds of admission fall furthest below the ideal's, and by how much.
	WorstOddsEdge string  `json:"worst_odds_edge"`
	WorstOddsGap  float64 `json:"worst_odds_gap"`

	// The same for its odds after one retry.
	WorstRetryOddsEdge string  `json:"worst_retry_odds_edge"`
	WorstRetryOddsGap  float64 `json:"worst_retry_odds_gap"`
}

// Focus is the link that the report plots, and its hot edge.
type Focus struct {
	Link         string      `json:"link"`
	CapacityGbps float64     `json:"capacity_gbps"`
	Sharers      int         `json:"sharers"`
	HotEdge      string      `json:"hot_edge"`
	PeakFill     float64     `json:"peak_fill"`
	IdealPeak    float64     `json:"ideal_peak_fill"`
	Fill         []FillPoint `json:"fill"`
	Books        []BookPoint `json:"books,omitempty"`
}

// FillPoint is how much of the focus link was live at one instant.
type FillPoint struct {
	At    Seconds `json:"at_s"`
	Live  float64 `json:"live"`
	Ideal float64 `json:"ideal"`
}

// BookPoint is the steward's own account of the focus link. The rest is the edges' quota.
type BookPoint struct {
	At     Seconds `json:"at_s"`
	Pool   float64 `json:"pool"`
	Fenced float64 `json:"fenced"`
}

// Event is an event and the false rejects from it to the next.
type Event struct {
	At           Seconds       `json:"at_s"`
	Action       record.Action `json:"action"`
	Target       string        `json:"target"`
	FalseRejects int64         `json:"false_rejects"`
	LastFalse    Seconds       `json:"last_false_s"` // from the event until the last of them was due

	// Settle is how long it took until a whole second passed with no false reject on a link
	// that is not thin. Settled is false if the next event or the end came first.
	Settle  Seconds `json:"settle_s"`
	Settled bool    `json:"settled"`
}

// Clock is what error between the parts' clocks does to the verdict.
type Clock struct {
	Parts int    `json:"parts"`
	Error Millis `json:"error_ms"` // the worst part's

	// Assumed says that some part could not measure its error, and was given one.
	Assumed bool `json:"assumed"`

	// The fullest link's peak was between these, whatever the clocks' true offsets.
	PeakAtLeast float64 `json:"peak_fill_at_least"`
	PeakAtMost  float64 `json:"peak_fill_at_most"`
}

// Second is one second of the run, by when requests were due.
type Second struct {
	Requests  int64  `json:"requests"`
	Rejected  int64  `json:"rejected"`
	False     int64  `json:"false"`
	FalseThin int64  `json:"false_thin"`
	Lapsed    int64  `json:"lapsed,omitempty"` // for want of a renewal
	P50       Millis `json:"p50_ms"`
	P99       Millis `json:"p99_ms"`

	// Bandwidth admitted of bandwidth asked for on the focus link, in kbps.
	Hot         Ratio `json:"hot"`
	Others      Ratio `json:"others"`
	IdealHot    Ratio `json:"ideal_hot"`
	IdealOthers Ratio `json:"ideal_others"`
}

// Edge is one edge's figures. The steward machines follow the edges in the list.
type Edge struct {
	Name      string  `json:"name"`
	Odds      Ratio   `json:"odds"`       // admitted on the first answer
	RetryOdds Ratio   `json:"retry_odds"` // admitted on the first or the second
	IdealOdds Ratio   `json:"ideal_odds"`
	False     int64   `json:"false_rejects"`
	Latency   Latency `json:"latency"`
	Load      *Load   `json:"load,omitempty"`

	SendDelay   Latency      `json:"send_delay"`
	Slow        int64        `json:"over_5ms"`
	SlowSeconds []SlowSecond `json:"slow_seconds,omitempty"` // those with most
	Leading     int          `json:"stewards_led"`           // the most at once
	Timings     Timings      `json:"timings,omitzero"`
	Machine     *Machine     `json:"machine,omitempty"`
}

// Counters are extras from the nodes' own counters. They may not be as honest as the rest.
type Counters struct {
	PerRequest        map[string]float64 `json:"messages_per_request"` // by wire.Class
	MovedOverAdmitted float64            `json:"moved_over_admitted"`
	Busiest           Load               `json:"busiest"` // each figure's maximum over the edges
	Median            Load               `json:"median"`
	Rates             []MessageRate      `json:"rates"`
	Timings           Timings            `json:"timings,omitzero"` // of all edges
	Refills           *Refills           `json:"refills,omitempty"`
	StewardMachines   *StewardLoads      `json:"steward_machines,omitempty"`
}

// StewardLoads is for the steward machines what Counters gives for the edges.
type StewardLoads struct {
	Busiest Load    `json:"busiest"`
	Median  Load    `json:"median"`
	Timings Timings `json:"timings,omitzero"`
}

// Load is what one node used during the run.
type Load struct {
	Cores     float64 `json:"cores"`
	MemoryMiB float64 `json:"memory_mib"`
	Peers     int     `json:"peer_connections"`
	Messages  float64 `json:"messages_per_s"`
}

// MessageRate is the fleet's messages in one second of the run, by wire.Class.
type MessageRate map[string]float64
