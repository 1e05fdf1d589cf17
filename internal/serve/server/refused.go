package server

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/serve/refused"
	"headroom/internal/serve/rpc"
)

func (a *admission) registerRefused(s *rpc.Server, r routes) {
	begin := func() { a.feed.Store(refused.NewFeed(a.rejections.limit, time.Now())) }
	begin()
	a.guard.half.lead.atEachEnd(func() { // The other half may lead before this one does again, and only a new feed tells an export so.
		if _, paired := a.backend.Plan().Partner(a.backend.Self()); paired {
			begin()
		}
	})
	v1.RegisterRejectionServiceServer(s, v1.UnimplementedRejectionServiceServer{}) // This is for reflection.
	serveReaders(s, r, v1.RejectionService_ListRefused_FullMethodName, pageReads, a.listRefused)
}

// noteRefused takes an answer that turns a request down.
func (a *admission) noteRefused(op call.Op, answer *call.Answer) {
	if answer.Outcome != call.Rejected {
		return
	}
	if news := a.feed.Load().Add(time.Now(), a.backend.Plan(), a.backend.Self(), op, answer); news != nil {
		a.calls.Refused(news)
	}
}

func (a *admission) listRefused(ctx context.Context, m *v1.ListRefusedRequest, header http.Header) (*rpc.Encoded, error) {
	feed, after := a.feed.Load(), m.After
	if m.Feed != feed.Name {
		after = 0
	}
	page := feed.Read(time.Now(), after, int(min(m.PageSize, call.MaxPageSize)))
	if who := callerOf(ctx); !who.SeesAll() {
		page.Refusals = slices.DeleteFunc(page.Refusals, func(r *refused.Refusal) bool { return r.Tenant != who.Tenant })
	}
	response := &v1.ListRefusedResponse{Feed: feed.Name, BeganAt: timestamppb.New(feed.Began), Missed: page.Missed, Next: page.Next, Latest: page.Latest}
	encode := (*readers).binaryRefusals
	if wantsJSON(header) {
		encode = (*readers).jsonRefusals
	}
	text, err := encode(callerOf(ctx).party.readers, response, page.Refusals)
	return (*rpc.Encoded)(&text), err
}

const refusalsInSlice = 100

func (r *readers) jsonRefusals(response *v1.ListRefusedResponse, all []*refused.Refusal) ([]byte, error) {
	for refusals := range slices.Chunk(all, refusalsInSlice) {
		r.pause()
		for _, refusal := range refusals {
			response.Refused = append(response.Refused, showRefused(new(v1.Refused), refusal))
		}
	}
	return r.json(response)
}

// binaryRefusals makes no garbage for each. Protobuf joins the lists of messages that follow one another.
func (r *readers) binaryRefusals(response *v1.ListRefusedResponse, all []*refused.Refusal) ([]byte, error) {
	const usualBytes = 128
	text, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, usualBytes*(len(all)+1)), response)
	one := &v1.ListRefusedResponse{Refused: []*v1.Refused{{}}}
	for i := 0; i < len(all) && err == nil; i++ {
		if i%refusalsInSlice == refusalsInSlice-1 {
			r.pause()
		}
		showRefused(one.Refused[0], all[i])
		text, err = proto.MarshalOptions{}.MarshalAppend(text, one)
	}
	return text, err
}

// showRefused sets every field, so m may have shown another before.
func showRefused(m *v1.Refused, r *refused.Refusal) *v1.Refused {
	valid := func(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }
	if m.At == nil {
		m.At = new(timestamppb.Timestamp)
	}
	m.Number, m.At.Seconds, m.At.Nanos, m.Call = r.Number, r.At.Unix(), int32(r.At.Nanosecond()), callNames[r.Op]
	m.Id, m.Tenant, m.Owner, m.Class = valid(r.ID), valid(string(r.Tenant)), valid(r.Owner), r.Class
	m.Path, m.Links, m.Kbps = valid(r.Path), r.Links, uint32(r.Rate)
	m.Reason, m.Link, m.FullClass, m.Advisory = reasons[r.Reason], r.Link, r.FullClass, r.Advisory
	return m
}
