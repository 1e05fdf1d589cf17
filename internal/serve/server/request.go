package server

import (
	"fmt"
	"math"
	"strconv"
	"unicode/utf8"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

const defaultPageSize = 100

// flaw is why a message cannot be turned into a call.Request, or empty. What a call.Request
// can express, such as an unknown path, is the edge's to judge.
type flaw string

// sized checks a request's text before the edge stores it or quotes it in an error.
func sized(r call.Request) (call.Request, flaw) {
	switch {
	case len(r.ID) > call.MaxIDBytes:
		return r, flaw(fmt.Sprintf("id is %d bytes long; the limit is %d", len(r.ID), call.MaxIDBytes))
	case !utf8.ValidString(r.ID):
		return r, "id is not UTF-8"
	case len(r.Links) > call.MaxLinks:
		return r, flaw(fmt.Sprintf("%d links are given; the limit is %d", len(r.Links), call.MaxLinks))
	}
	return r, ""
}

func reserveRequest(m *v1.ReserveRequest) (call.Request, flaw) {
	r := call.Request{Op: call.Reserve, ID: m.GetId(), Path: m.GetPath(), Links: m.GetLinks(), Rate: unit.Kbps(m.GetKbps())}
	if m.GetTtl() == nil {
		return r, `ttl is missing; give one such as "3600s"`
	}
	r.TTL = m.Ttl.AsDuration() // saturates, so the edge sees a huge ttl as huge
	return sized(r)
}

func releaseRequest(m *v1.ReleaseRequest) (call.Request, flaw) {
	return sized(call.Request{Op: call.Release, ID: m.GetId()})
}

func getRequest(m *v1.GetRequest) (call.Request, flaw) {
	return sized(call.Request{Op: call.Get, ID: m.GetId()})
}

func extendRequest(m *v1.ExtendRequest) (call.Request, flaw) {
	r := call.Request{Op: call.Extend, ID: m.GetId()}
	switch until := m.GetUntil().(type) {
	case *v1.ExtendRequest_Ttl:
		if r.TTL = until.Ttl.AsDuration(); r.TTL <= 0 {
			return r, "ttl must be above zero"
		}
	case *v1.ExtendRequest_ExpiresAt:
		at := until.ExpiresAt
		if !at.IsValid() || at.Seconds <= 0 || at.Seconds >= math.MaxInt64/int64(1e9) {
			return r, "expiresAt must lie between 1970 and 2262"
		}
		r.Until = unit.TimeOf(at.AsTime())
	default:
		return r, "give either ttl or expiresAt"
	}
	return sized(r)
}

func modifyRequest(m *v1.ModifyRequest) (call.Request, flaw) {
	r := call.Request{Op: call.Modify, ID: m.GetId(), Path: m.GetPath(), Links: m.GetLinks(), Rate: unit.Kbps(m.GetKbps())}
	if m != nil && m.Kbps != nil && r.Rate == 0 {
		return r, "kbps must be above zero; leave it out to keep the rate"
	}
	return sized(r)
}

func listRequest(m *v1.ListRequest) (call.Request, flaw) {
	r := call.Request{Op: call.List, Limit: defaultPageSize}
	if m.PageSize > call.MaxPageSize {
		return r, flaw(fmt.Sprintf("pageSize is %d; the limit is %d", m.PageSize, call.MaxPageSize))
	}
	if m.PageSize > 0 {
		r.Limit = int(m.PageSize)
	}
	if m.PageToken != "" {
		var err error
		if r.Cursor, err = strconv.ParseUint(m.PageToken, 16, 64); err != nil {
			return r, "pageToken is not one that List gave"
		}
	}
	return r, ""
}

func pageToken(cursor uint64) string {
	if cursor == 0 {
		return ""
	}
	return strconv.FormatUint(cursor, 16)
}

func operationRequest(op *v1.Operation) (call.Request, flaw) {
	switch m := op.GetCall().(type) {
	case *v1.Operation_Reserve:
		return reserveRequest(m.Reserve)
	case *v1.Operation_Release:
		return releaseRequest(m.Release)
	case *v1.Operation_Extend:
		return extendRequest(m.Extend)
	case *v1.Operation_Modify:
		return modifyRequest(m.Modify)
	case *v1.Operation_Get:
		return getRequest(m.Get)
	}
	return call.Request{}, "an operation needs one of reserve, release, extend, modify and get"
}
