package policy

import "time"

// This file has the policy's constants, by the part that uses them. journal/thin-links.md measures
// what happens without each part. Measure a change with benchmarks/grid, and with the realistic scenarios.

// Shares of a link's capacity that are free.
const (
	roomy          = 0.3
	farFromPromise = 0.07
	nearPromise    = 0.06
	promised       = 0.05  // With more than this free, a reject is a false one.
	passed         = 0.047 // With less, the link is not about to fall back under the promised fill.
	fullEnds       = 0.045 // The steward's figures lag, so it keeps a margin.
	sheddingEnds   = 0.04
	sheddingBegins = 0.025
)

// Pricing slack.
const (
	// So many rejects are worth risking to save one message. They cost little on a full link, where
	// some request is going to be turned away in any case.
	messageCost, fullMessageCost = 1e-3, 1
	// Of what bands and buffers could have, these shares stay in the pool.
	tightPool, roomyPool = 0.1, 0.3
	// roomySurges is stakes.surges on a roomy link. It falls to nothing at the promised fill, since
	// a surge that passes that fill is not rejected falsely.
	roomySurges = 5e-4
	// So much of a band is given even if one request would cross it. It saves no messages, but serves
	// requests much smaller than any seen so far.
	sliver = 1.0 / 32
	// The bands and buffers of one region take at most this share of a link that other regions use too.
	regionSpread = 0.06
	// A contested request counts for something, since the other link may ease.
	contestedWeight = 0.01
	contestMemory   = 2   // requests
	thrift          = 0.5 // as in demand
)

// The slack for ordinary requests leaves this share of them to be rejected.
const negligibleRisk = 1e-6

// Full links.
const (
	fullBegins      = 0.85 // of the free capacity at which that state ends
	fullMargin      = 6    // large requests, by which chance moves the fill
	livelyRequests  = 8    // large requests must be freed in a second, or nobody is turned away early
	rationedShare   = 0.5  // of an edge's requests, at most, are refused a retry
	mostRefusals    = 3    // of those may be saved up for a clump
	comfortRequests = 1.5  // large requests in hand; more would save messages and leave more of the link unused
	sheddingRange   = 2.5  // times the mark, where shedding fades out
	mostCredit      = 6    // rejections for lack of slack may be set against later shedding
	pleaGap         = 4    // times RetryAfter, between an edge's asks that may be refused
)

// A loan for restored use leaves a link's edges so many times the slack that they have on a full link. With once that, their false rejects rise.
const leftToOthers = 3

// The slack of a shared link whose edges have untrusted disks.
const (
	leanShare = 0.8  // of what would be free beside their fences once all had renewed; an edge may be at the top of its band
	leanest   = 0.09 // of the capacity, however little that is
	leanEnds  = 3    // It rises again by so many times what could not renew.
)

// A link's only sharer. These are shares of what the link's fences leave.
const (
	survivableFill = 0.45 // Up to this, all of its sessions can renew after a break.
	leanStep       = 0.03 // It hands back this much at a time.
)

// A sole sharer's draws. Each of these periods counts for once to twice its length.
const (
	drawRefills = 2               // Demand that comes within so many refills is one draw.
	steadyGap   = 8 * time.Second // Demand that stays away for longer may not be coming back.
	// Once a size has come back so many times, it is expected until so many of its usual gaps have passed.
	habit, gapsMissed = 6, 5
)

// Retries.
const (
	longestGrace = 200 * time.Millisecond // A retry may be so late and still find its slack.
	mostHolds    = 64                     // This bounds the memory and time spent on a flood of rejections.
	mostGuarded  = 3                      // With more holds than this, first tries may use their slack.
	turnPatience = 4                      // An edge that has waited so many times RetryAfter is served out of turn.
	pipelined    = 4                      // With more, the next ask waits for an answer.
)

// A link is surely past the promised fill if it was so by this many standard deviations of what has happened since.
const sureSwings = 4

// Streams that can start low.
const (
	lowMemory    = 256  // requests
	lowRise      = 8    // A higher lowest rate counts for so many times as much.
	lowSteps     = 3    // An edge bids for so many low starts.
	lowStartCost = 0.05 // A low start counts for this much of a false reject.
	lowsKept     = 3    // On a link with little to spare, a better rate leaves slack for so many.
)

// Hints.
const (
	hintStep   = 20 * time.Millisecond // A caller's table tells ages so far apart.
	hintMemory = 256                   // It is halved after so many hints.
	hintPrior  = 0.25                  // What is assumed of a new caller counts for so many.
	// A caller has so many tables, for sizes that lie so many powers of two apart. One has 2,048 to 32,767 kbps.
	hintSizes, hintSizeBits = 7, 4
	// Classes of worth lie so many times apart. The lowest prevents so many false rejects a second with each kbps.
	hintClassRatio, leastHintWorth = 4, 1e-9
	// A hint counts for so many times its worth, since the slack that it takes is also valued for requests that will have hints.
	hintBias = 2
	// What a caller's requests have shown counts for so many times more again. What is only assumed of a new one does not.
	hintProof = 4
	// One that stands for fewer requests a second is unlikely, and is taken to stand for so few.
	likelyHint, unlikelyHint = 1, 0.01
	unlikelyShare            = 0.25 // All of those together get this share of what is worth still less.
)

// Refills and the age of news.
const (
	firstRefill    = 10 * time.Millisecond // This stands in until one has been measured.
	shortestRefill = 4 * time.Millisecond  // This allows for a scheduler's hiccup.
	longestRefill  = 2 * time.Second
	// A refill's time that is older than slowSpell is taken to be at most slowestLasting.
	slowSpell, slowestLasting = 3 * time.Second, 200 * time.Millisecond
	stale                     = time.Second     // Older word of how full a link is must be confirmed.
	reportWait                = 3 * time.Second // An edge that is in reach finds a new leader and reports within this time.
)

// A link's rate at one edge.
const (
	// An estimate rests on so many events, which is several of the largest clumps. Counting events, not
	// seconds, serves an edge with one request a minute as well as one with thousands a second.
	rateMemory = 128
	// A stretch of at least so many events that is so many times shorter than expected means that
	// demand has jumped. A shorter stretch could be one clump.
	stretch, surprise = 48, 4
	ownPortion        = 1.0 / 3 // A link with more of its edge's requests goes by its own.
	// While the free capacity would not leave so many large requests with each sharer, an edge reports
	// a rate that has changed so many times over.
	scarceRequests, newsworthy = 8, 3
	negligible                 = 0.005 // requests a second, which are not worth telling from none
	// The steward checks the reported rates over this time, and leans toward them by so many requests.
	biasMemory, biasPrior = time.Second, 20
	// It lowers them, to no less than this share, only while each sharer has under so many large requests free.
	leastScale, promptRequests = 0.2, 2
)

// An edge's activity over all of its links.
const (
	// A window has at least so many requests and lasts at least so long, so that no clump fills it.
	windowRequests, windowLength = 48, 100 * time.Millisecond
	windowsKept                  = 8
	jump                         = 2.5 // A window whose rate is so many times off starts the estimate afresh.
	activityNews                 = 1.5 // At so many times, every link has a Review.
	// A lull is a silence that would have held so many requests, and that lasts at least so long.
	lullRequests, shortestLull = 24, 250 * time.Millisecond
	longLull                   = 8 // A lull is reported once more, when it has lasted so many times as long.
	// Each release vouches for so many requests, up to a limit. The rest are taken for a bulk load.
	typicalPerRelease, mostTypical = 16, 256
	bulkWeight                     = 0.3
	portionMemory                  = 64
)

// Sizes.
const (
	remembered   = 32               // An edge sums up so many of the latest.
	fewSamples   = 8                // With fewer, the link's mean stands in for its own.
	era          = 60_000           // After so many smaller requests a peak is forgotten. It counts for less and less until then.
	peakLife     = 10 * time.Minute // It is forgotten after this time too.
	censusMemory = 1024             // samples
)

// Clumps.
const (
	gapMemory = 1500
	// A request that is rejected takes no slack, so a backlog grows by only this part of what goesOn says.
	clumpTakes = 0.7
	mostGaps   = 32 // One Signal counts for no more, so that a busy edge does not speak for all.
	priorGaps  = 8  // Until it has seen several gaps, the steward leans toward there being no excess.
	// An excess counts only beyond so many standard deviations, and beyond what an edge's rate being
	// so many times higher than reported would explain. Slack that is held for a false one admits nobody.
	significance, rateError = 2, 1.15
)

// The steward's passes over a link's edges.
const (
	refreshPeriod = 250 * time.Millisecond // A busy link looks again this often at the edges that it has not heard.
	redrawAt      = 1.25                   // A curve is drawn again when what it rests on has changed so many times over.
	passGap       = 10 * time.Microsecond  // This, for each edge, is the least time between passes, which bounds their cost.
	// A pass sends at most so many lines, and the rest follow after a gap. A longer burst would hold up
	// the leader's other work.
	mostUnasked, burstGap = 64, 10 * time.Millisecond
)
