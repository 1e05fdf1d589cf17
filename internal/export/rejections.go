package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
)

// This file copies the ids that an edge has refused. The edge keeps those only in memory, so no retirement waits for them. See journal/refused-ids.md.

const (
	rejectedType = "headroom.request.rejected"
	missingType  = "headroom.rejections.missing"

	// noFeed stands for an edge of a release that has none, so that the target is told of that time once the edge is upgraded.
	noFeed = "none"
	// retiredFeed follows an edge's last, and unknownFeed stands for the first that an earlier release has exported.
	retiredFeed, unknownFeed = "retired", "unknown"
	// clockDoubt is how far this machine's clock may be ahead of an edge's. A quiet edge's place is also saved only so often.
	clockDoubt = time.Minute
)

var errNoRejections = errors.New("its release keeps no rejections for an export; upgrade it")

// feedPlace is how far the target has an edge's refusals.
type feedPlace struct {
	feedMark
	First feedMark `json:"first,omitzero"` // The export began there.
}

type feedMark struct {
	Feed  string `json:"feed"`
	After uint64 `json:"after,string"`
	Since int64  `json:"since"` // It has all from before then, in Unix milliseconds.
}

// beginning is where the export goes back to if its target has lost everything. Unlike a first export, it then tells of the feeds that have ended.
func (p feedPlace) beginning() feedPlace {
	if p.Feed == "" {
		return p
	}
	return feedPlace{cmp.Or(p.First, feedMark{Feed: unknownFeed}), p.First}
}

func (s *State) advanceRejections(edge string, to feedPlace) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.stored.Edges[edge]; p.Rejections != to {
		p.Rejections = to
		s.stored.Edges[edge], s.changed = p, true
	}
}

// followRejections goes on until the context ends, or with Once until the target has all that the edge had at its first answer.
func (f *follower) followRejections(ctx context.Context, at feedPlace) error {
	reading := trouble{log: f.log.With("reading", "rejections")}
	var goal feedMark
	for {
		var page *v1.ListRefusedResponse
		size, rest := f.pace()
		asked := time.Now()
		err := f.persist(ctx, &reading, func() (_ bool, err error) {
			page, err = f.listRefused(ctx, &v1.ListRefusedRequest{Feed: at.Feed, After: at.After, PageSize: size})
			if errors.Is(err, errNoRejections) && at.Feed == "" {
				at.feedMark = feedMark{Feed: noFeed, Since: asked.UnixMilli()}
				at.First = at.feedMark
				f.State.advanceRejections(f.edge, at)
			}
			return false, err
		})
		if err == nil {
			at, err = f.passRejections(ctx, at, page)
		}
		if err != nil {
			return err
		}
		if page.Next == page.Latest { // Otherwise a notice would reach back to the edge's last refusal, which may be days ago.
			at.Since = max(at.Since, asked.Add(-clockDoubt).Truncate(clockDoubt).UnixMilli())
		}
		if f.State.advanceRejections(f.edge, at); goal.Feed != page.Feed {
			goal = feedMark{Feed: page.Feed, After: page.Latest}
		}
		if f.Once && at.After >= goal.After {
			return nil
		}
		if len(page.Refused) < int(size) {
			if err := sleep(ctx, rest); err != nil {
				return err
			}
		}
	}
}

func (f *follower) listRefused(ctx context.Context, request *v1.ListRefusedRequest) (*v1.ListRefusedResponse, error) {
	edge, err := f.Fleet.Edge(f.edge)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	switch page, err := edge.Rejections.ListRefused(ctx, request); {
	case status.Code(err) == codes.Unimplemented:
		return nil, errNoRejections
	case err != nil:
		return nil, errors.New(status.Convert(err).Message())
	default:
		return page, nil
	}
}

// passRejections tells the operator and the target of what is missing before a page, and then delivers the page.
func (f *follower) passRejections(ctx context.Context, at feedPlace, page *v1.ListRefusedResponse) (feedPlace, error) {
	var notices []Event
	begun := at.Feed != ""
	if page.Feed != at.Feed {
		if begun {
			f.log.Warn("rejections may be missing: another process answers for the edge, and the earlier one had them only in memory", "since", time.UnixMilli(at.Since).UTC())
			notices = append(notices, f.encoder.feedEnded(at.feedMark, page.Feed))
		}
		at.feedMark = feedMark{Feed: page.Feed, Since: page.BeganAt.AsTime().UnixMilli()}
	}
	if !begun {
		at.First = at.feedMark
	}
	if page.Missed > 0 {
		until := timestamppb.Now()
		if len(page.Refused) > 0 {
			until = page.Refused[0].At
		}
		notices = append(notices, f.encoder.missing(at.Feed, fmt.Sprintf("%d-%d", at.After+1, at.After+page.Missed), at.Since, until, page.Missed))
		if gap := fmt.Sprintf("%d rejections are missing, since later ones took their places before they were read", page.Missed); begun {
			f.lose(f.edge, gap)
		} else {
			f.log.Warn("the export begins after a gap: " + gap)
		}
	}
	if count := len(notices) + len(page.Refused); count > 0 {
		err := f.handOver(ctx, count, func(from int, use func([]Event) error) error {
			return use(slices.Concat(notices, f.encoder.rejected(page))[from:])
		})
		if err != nil {
			return at, err
		}
	}
	if at.After = page.Next; len(page.Refused) > 0 {
		at.Since = page.Refused[len(page.Refused)-1].At.AsTime().UnixMilli()
	}
	return at, nil
}

// owesNotice reports whether the target has yet to be told that a retired edge's last refusals have gone with it.
func (p place) owesNotice() bool {
	return p.Retired && p.Rejections.Feed != "" && p.Rejections.Feed != retiredFeed
}

// endRejections tells it that.
func (f *follower) endRejections(ctx context.Context) error {
	at := f.place.Rejections
	f.log.Warn("rejections may be missing: the edge has been retired, and had them only in memory", "since", time.UnixMilli(at.Since).UTC())
	notice := f.encoder.feedEnded(at.feedMark, retiredFeed)
	if err := f.handOver(ctx, 1, func(_ int, use func([]Event) error) error { return use([]Event{notice}) }); err != nil {
		return err
	}
	at.Feed, at.After = retiredFeed, 0
	f.State.advanceRejections(f.edge, at)
	return nil
}

// feedEnded is the notice of all between a place and the next feed that the export has found. Its id names both feeds,
// since an export that has not saved its state may find yet another, and must then tell of more.
func (c *encoder) feedEnded(at feedMark, next string) Event {
	return c.missing(at.Feed, "end-"+next, at.Since, timestamppb.Now(), 0)
}

// begin appends the key of an event of a feed, and then that event up to its type. It returns where the key ends.
func (c *encoder) begin(b []byte, feed, number, kind string) (_ []byte, keyEnd int) {
	name := "rejected/" + feed + "/" + number
	b = append(append(b, c.keyPrefix...), name...)
	quoted := appendText(nil, "", name)
	return appendText(append(append(append(b, c.beforeSequence...), quoted[1:len(quoted)-1]...), c.afterSequence...), `,"type":`, kind), len(b)
}

// rejected writes each refusal's data as the API's JSON has it.
func (c *encoder) rejected(page *v1.ListRefusedResponse) []Event {
	const usualBytes = 640
	events, b := make([]Event, len(page.Refused)), make([]byte, 0, usualBytes*len(page.Refused))
	for i, r := range page.Refused {
		var body int
		key := len(b)
		b, body = c.begin(b, page.Feed, strconv.FormatUint(r.Number, 10), rejectedType)
		if !strings.ContainsFunc(r.Id, barredFromAttributes) {
			b = appendText(b, `,"subject":`, r.Id)
		}
		if r.Tenant != "" {
			b = appendText(b, `,"tenant":`, r.Tenant)
		}
		b = appendTime(b, `,"time":`, r.At)
		b = append(appendRefused(append(b, `,"datacontenttype":"application/json","data":`...), r), '}')
		events[i] = Event{Key: b[key:body], JSON: b[body:]}
	}
	return events
}

func appendRefused(b []byte, r *v1.Refused) []byte {
	b = appendTime(appendWord(b, `{"number":`, r.Number), `,"at":`, r.At)
	for _, field := range [...][2]string{
		{`,"call":`, r.Call}, {`,"id":`, r.Id}, {`,"tenant":`, r.Tenant}, {`,"owner":`, r.Owner}, {`,"class":`, r.Class}, {`,"path":`, r.Path},
	} {
		b = appendText(b, field[0], field[1])
	}
	b = append(b, `,"links":[`...)
	for i, link := range r.Links {
		b = appendText(b, ","[:min(i, 1)], link)
	}
	b = strconv.AppendUint(append(b, `],"kbps":`...), uint64(r.Kbps), 10)
	b = appendText(appendText(appendText(b, `,"reason":`, r.Reason.String()), `,"link":`, r.Link), `,"fullClass":`, r.FullClass)
	return append(strconv.AppendBool(append(b, `,"advisory":`...), r.Advisory), '}')
}

// missing is the notice of a stretch of time whose refusals the target may lack. A count of zero is not known.
func (c *encoder) missing(feed, numbers string, since int64, until *timestamppb.Timestamp, count uint64) Event {
	b, body := c.begin(nil, feed, numbers, missingType)
	b = append(appendTime(b, `,"time":`, until), `,"datacontenttype":"application/json","data":`...)
	b = appendTime(appendTime(b, `{"since":`, timestamppb.New(time.UnixMilli(since))), `,"until":`, until)
	if count > 0 {
		b = strconv.AppendUint(append(b, `,"count":`...), count, 10)
	}
	b = append(b, "}}"...)
	return Event{Key: b[:body], JSON: b[body:]}
}
