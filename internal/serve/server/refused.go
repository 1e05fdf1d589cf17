package server

import (
	"context"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/serve/refused"
	"headroom/internal/serve/rpc"
)

func (a *admission) registerRefused(s *rpc.Server, r routes) {
	a.feed = refused.NewFeed(a.rejections.limit, time.Now())
	v1.RegisterRejectionServiceServer(s, v1.UnimplementedRejectionServiceServer{}) // This is for reflection.
	serveLong(s, r, v1.RejectionService_ListRefused_FullMethodName, pageReads, a.listRefused)
}

// noteRefused takes an answer that turns a request down.
func (a *admission) noteRefused(op call.Op, answer *call.Answer) {
	if answer.Outcome != call.Rejected {
		return
	}
	if news := a.feed.Add(time.Now(), a.backend.Plan(), a.backend.Self(), op, answer); news != nil {
		a.calls.Refused(news)
	}
}

func (a *admission) listRefused(ctx context.Context, m *v1.ListRefusedRequest) (*v1.ListRefusedResponse, error) {
	const refusalsInSlice = 128
	feed, after := a.feed, m.After
	if m.Feed != feed.Name {
		after = 0
	}
	page := feed.Read(time.Now(), after, int(min(m.PageSize, call.MaxPageSize)))
	response := &v1.ListRefusedResponse{Feed: feed.Name, BeganAt: timestamppb.New(feed.Began), Missed: page.Missed, Next: page.Next, Latest: page.Latest}
	for i, r := range page.Refusals {
		if response.Refused = append(response.Refused, refusedMessage(r)); i%refusalsInSlice == refusalsInSlice-1 {
			callerOf(ctx).party.readers.pause()
		}
	}
	return response, nil
}

func refusedMessage(r *refused.Refusal) *v1.Refused {
	valid := func(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }
	return &v1.Refused{
		Number: r.Number, At: timestamppb.New(r.At), Call: callNames[r.Op], Id: valid(r.ID), Tenant: valid(string(r.Tenant)), Owner: valid(r.Owner),
		Class: r.Class, Path: valid(r.Path), Links: r.Links, Kbps: uint32(r.Rate),
		Reason: reasons[r.Reason], Link: r.Link, FullClass: r.FullClass, Advisory: r.Advisory,
	}
}
