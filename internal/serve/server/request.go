package server

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

const defaultPageSize = 100

// flaw is why a message cannot be turned into a call.Request, or empty. What a call.Request
// can express, such as an unknown path, is the edge's to judge.
type flaw string

// converter fills in a zero call.Request from a message. Returning one would copy some 300 bytes at each level.
type converter[Q any] = func(*call.Request, *Q) flaw

// sized checks a request's text and lists, before the edge stores them or quotes them in an error. The
// generated decoder does not check that text is UTF-8, and one bad string would break List for other clients.
func sized(r *call.Request) flaw {
	found := cmp.Or(checkText("id", r.ID, call.MaxIDBytes), checkText("owner", r.Owner, call.MaxOwnerBytes), checkChoice(r.Path, r.Links, r.Group),
		checkChoice("", r.PathLinks, ""), checkLength("class", r.Class, call.MaxNameBytes), checkText("tenant", string(r.Tenant), call.MaxTenantBytes))
	for _, o := range r.Options {
		found = cmp.Or(found, checkChoice(o.Path, o.Links, o.Group))
	}
	return found
}

func checkChoice(path string, links []string, group string) flaw {
	if len(links) > call.MaxLinks {
		return flaw(fmt.Sprintf("%d links are given; the limit is %d", len(links), call.MaxLinks))
	}
	for _, link := range links {
		if found := checkLength("a link's id", link, call.MaxNameBytes); found != "" {
			return found
		}
	}
	return cmp.Or(checkLength("path", path, call.MaxNameBytes), checkText("group", group, call.MaxGroupBytes))
}

func checkLength(name, text string, limit int) flaw {
	if len(text) > limit {
		return flaw(fmt.Sprintf("%s is %d bytes long; the limit is %d", name, len(text), limit))
	}
	return ""
}

func checkText(name, text string, limit int) flaw {
	if len(text) <= limit && !utf8.ValidString(text) {
		return flaw(name + " is not UTF-8")
	}
	return checkLength(name, text, limit)
}

// withChoices adds what Reserve, Ensure and Modify have in common.
func withChoices(r *call.Request, options []*v1.Option, wait *durationpb.Duration) flaw {
	if len(options) > call.MaxOptions {
		return flaw(fmt.Sprintf("%d options are given; the limit is %d", len(options), call.MaxOptions))
	}
	for _, o := range options {
		r.Options = append(r.Options, call.Option{Path: o.GetPath(), Links: o.GetLinks(), Rate: unit.Kbps(o.GetKbps()), Group: o.GetGroup()})
	}
	if wait == nil {
		r.Wait = waitNotGiven
	} else if r.Wait = wait.AsDuration(); r.Wait < 0 || r.Wait > call.MaxWait {
		return flaw(fmt.Sprintf("wait is %v; it must be from zero to %v", r.Wait, call.MaxWait))
	}
	return sized(r)
}

func reserveRequest(r *call.Request, m *v1.ReserveRequest) flaw {
	r.Op, r.ID, r.Path, r.Links, r.Rate = call.Reserve, m.GetId(), m.GetPath(), m.GetLinks(), unit.Kbps(m.GetKbps())
	r.Class, r.Group, r.Owner, r.Revision, r.PathLinks = m.GetClass(), m.GetGroup(), m.GetOwner(), call.Revision(m.GetRevision()), m.GetPathLinks()
	nameTenant(r, m.GetTenant(), m.GetTenant() != "")
	if m.GetTtl() == nil {
		return `ttl is missing; give one such as "3600s"`
	}
	r.TTL = m.Ttl.AsDuration() // This saturates, so the edge sees a huge ttl as huge.
	if m.MadeAt != nil {
		if !isTime(m.MadeAt) {
			return "madeAt must lie between 1970 and 2262"
		}
		r.Made = unit.TimeOf(m.MadeAt.AsTime())
	}
	return cmp.Or(withChoices(r, m.Options, m.Wait), withLinksKey(r, m.LinksKey))
}

func isTime(at *timestamppb.Timestamp) bool {
	return at.IsValid() && at.Seconds > 0 && at.Seconds < math.MaxInt64/int64(1e9)
}

func releaseRequest(r *call.Request, m *v1.ReleaseRequest) flaw {
	r.Op, r.ID, r.Revision = call.Release, m.GetId(), call.Revision(m.GetRevision())
	r.Sequence = call.Sequence(m.GetSequence())
	nameTenant(r, m.GetTenant(), m.GetTenant() != "")
	if m.GetNote() > uint32(call.MaxNote) {
		return flaw(fmt.Sprintf("note is %d; the limit is %d", m.GetNote(), call.MaxNote))
	}
	r.Note = call.Note(m.GetNote())
	return sized(r)
}

func getRequest(r *call.Request, m *v1.GetRequest) flaw {
	r.Op, r.ID = call.Get, m.GetId()
	nameTenant(r, m.GetTenant(), m.GetTenant() != "")
	return sized(r)
}

func extendRequest(r *call.Request, m *v1.ExtendRequest) flaw {
	r.Op, r.ID, r.Revision = call.Extend, m.GetId(), call.Revision(m.GetRevision())
	nameTenant(r, m.GetTenant(), m.GetTenant() != "")
	switch until := m.GetUntil().(type) {
	case *v1.ExtendRequest_Ttl:
		if r.TTL = until.Ttl.AsDuration(); r.TTL <= 0 {
			return "ttl must be above zero"
		}
	case *v1.ExtendRequest_ExpiresAt:
		at := until.ExpiresAt
		if !isTime(at) {
			return "expiresAt must lie between 1970 and 2262"
		}
		r.Until = unit.TimeOf(at.AsTime())
	default:
		return "give either ttl or expiresAt"
	}
	return sized(r)
}

func modifyRequest(r *call.Request, m *v1.ModifyRequest) flaw {
	r.Op, r.ID, r.Path, r.Links, r.Rate = call.Modify, m.GetId(), m.GetPath(), m.GetLinks(), unit.Kbps(m.GetKbps())
	r.Group, r.PathLinks = m.GetGroup(), m.GetPathLinks()
	nameTenant(r, m.GetTenant(), m.GetTenant() != "")
	r.Revision = call.Revision(m.GetRevision())
	r.Incarnation, r.NamesIncarnation = unit.IncarnationID(m.GetIncarnation()), m != nil && m.Incarnation != nil
	if m != nil && m.Kbps != nil && r.Rate == 0 {
		return "kbps must be above zero; leave it out to keep the rate"
	}
	r.LeaveGroup = m != nil && m.Group != nil && r.Group == ""
	return cmp.Or(withChoices(r, m.GetOptions(), m.GetWait()), withLinksKey(r, m.GetLinksKey()))
}

func paged(r *call.Request, pageSize uint32) flaw {
	if pageSize > call.MaxPageSize {
		return flaw(fmt.Sprintf("pageSize is %d; the limit is %d", pageSize, call.MaxPageSize))
	}
	r.Limit = cmp.Or(int(pageSize), defaultPageSize)
	return sized(r)
}

const badCursor flaw = "after is not a cursor that ListEvents or List gave"

func listRequest(r *call.Request, m *v1.ListRequest) flaw {
	after, err := call.ParseEventCursor(m.After)
	r.Op, r.Owner, r.Stranded, r.After = call.List, m.Owner, m.Stranded, after
	nameTenant(r, m.GetTenant(), m.Tenant != nil)
	if err != nil {
		return badCursor
	}
	if m.PageToken != "" {
		if r.Cursor, err = strconv.ParseUint(m.PageToken, 16, 64); err != nil {
			return "pageToken is not one that List gave"
		}
	}
	return paged(r, m.PageSize)
}

func listEventsRequest(r *call.Request, m *v1.ListEventsRequest) flaw {
	after, err := call.ParseEventCursor(m.After)
	r.Op, r.After, r.PastGaps = call.ListEvents, after, m.PastGaps
	nameTenant(r, m.GetTenant(), m.Tenant != nil)
	if err != nil {
		return badCursor
	}
	return paged(r, m.PageSize)
}

func pageToken(cursor uint64) string {
	if cursor == 0 {
		return ""
	}
	return strconv.FormatUint(cursor, 16)
}

func operationRequest(r *call.Request, op *v1.Operation) flaw {
	switch m := op.GetCall().(type) {
	case *v1.Operation_Reserve:
		return reserveRequest(r, m.Reserve)
	case *v1.Operation_Ensure:
		return ensureRequest(r, m.Ensure)
	case *v1.Operation_Release:
		return releaseRequest(r, m.Release)
	case *v1.Operation_Extend:
		return extendRequest(r, m.Extend)
	case *v1.Operation_Modify:
		return modifyRequest(r, m.Modify)
	case *v1.Operation_Hint:
		return hintRequest(r, m.Hint)
	case *v1.Operation_Get:
		return getRequest(r, m.Get)
	}
	r.AllTenants = true
	return "an operation needs one of reserve, ensure, release, extend, modify, hint and get"
}
