//go:build generated

package main

// This is what generated messages cost: the core keeps its own types, so every field is named twice more.

import (
	"time"

	pb "headroom/experiments/schemas/generated"
	"headroom/internal/core/unit"
)

func toEach[T, P any](list []T, to func(*T) *P) []*P {
	out := make([]*P, len(list))
	for i := range list {
		out[i] = to(&list[i])
	}
	return out
}

func fromEach[T, P any](list []*P, from func(*P) T) []T {
	if len(list) == 0 {
		return nil
	}
	out := make([]T, len(list))
	for i, p := range list {
		out[i] = from(p)
	}
	return out
}

func toOptional[T, P any](v *T, to func(*T) *P) *P {
	if v == nil {
		return nil
	}
	return to(v)
}

func fromOptional[T, P any](p *P, from func(*P) T) *T {
	if p == nil {
		return nil
	}
	return new(from(p))
}

func ids[To, From ~uint32](list []From) []To {
	if len(list) == 0 {
		return nil
	}
	out := make([]To, len(list))
	for i, id := range list {
		out[i] = To(id)
	}
	return out
}

func six(b []byte) (a [6]uint8) {
	copy(a[:], b)
	return a
}

func toReport(v *Report) *pb.MainReport {
	return &pb.MainReport{
		Group: toGroup(&v.Group), Header: toHeader(&v.Header), Epoch: uint32(v.Epoch), Run: v.Run,
		Pos: uint64(v.Pos), Lines: toEach(v.Lines, toReportLine), Routine: v.Routine, Promise: v.Promise,
	}
}

func fromReport(p *pb.MainReport) Report {
	return Report{
		Group: fromGroup(p.GetGroup()), Header: fromHeader(p.GetHeader()), Epoch: unit.Epoch(p.GetEpoch()), Run: p.GetRun(),
		Pos: unit.Position(p.GetPos()), Lines: fromEach(p.GetLines(), fromReportLine), Routine: p.GetRoutine(), Promise: p.GetPromise(),
	}
}

func toReportLine(v *ReportLine) *pb.MainReportLine {
	return &pb.MainReportLine{
		Link: uint32(v.Link), Reuses: v.Reuses, Returned: int64(v.Returned), Used: int64(v.Used),
		Standby: int64(v.Standby), Leaving: v.Leaving, Urgent: v.Urgent, Signal: toSignal(&v.Signal),
	}
}

func fromReportLine(p *pb.MainReportLine) ReportLine {
	return ReportLine{
		Link: unit.LinkID(p.GetLink()), Reuses: p.GetReuses(), Returned: unit.Kbps(p.GetReturned()), Used: unit.Kbps(p.GetUsed()),
		Standby: unit.Kbps(p.GetStandby()), Leaving: p.GetLeaving(), Urgent: p.GetUrgent(), Signal: fromSignal(p.GetSignal()),
	}
}

func toGroup(v *Group) *pb.MainGroup {
	return &pb.MainGroup{Steward: uint32(v.Steward), Generation: uint32(v.Generation)}
}

func fromGroup(p *pb.MainGroup) Group {
	return Group{Steward: unit.StewardID(p.GetSteward()), Generation: unit.Generation(p.GetGeneration())}
}

func toStatement(v *Statement) *pb.MainStatement {
	return &pb.MainStatement{
		Group: toGroup(&v.Group), Header: toHeader(&v.Header), Term: uint64(v.Term), Epoch: uint32(v.Epoch),
		Run: v.Run, Horizon: int64(v.Horizon), Lines: toEach(v.Lines, toStatementLine), Routine: v.Routine,
		NewestLimit: uint32(v.NewestLimit), Witness: toWitness(&v.Witness), Lone: v.Lone,
	}
}

func fromStatement(p *pb.MainStatement) Statement {
	return Statement{
		Group: fromGroup(p.GetGroup()), Header: fromHeader(p.GetHeader()), Term: unit.Term(p.GetTerm()), Epoch: unit.Epoch(p.GetEpoch()),
		Run: p.GetRun(), Horizon: unit.Time(p.GetHorizon()), Lines: fromEach(p.GetLines(), fromStatementLine), Routine: p.GetRoutine(),
		NewestLimit: unit.LinkID(p.GetNewestLimit()), Witness: fromWitness(p.GetWitness()), Lone: p.GetLone(),
	}
}

func toStatementLine(v *StatementLine) *pb.MainStatementLine {
	return &pb.MainStatementLine{
		Link: uint32(v.Link), Granted: int64(v.Granted), Returned: int64(v.Returned), Draining: v.Draining,
		Urgent: v.Urgent, Advice: toAdvice(&v.Advice),
	}
}

func fromStatementLine(p *pb.MainStatementLine) StatementLine {
	return StatementLine{
		Link: unit.LinkID(p.GetLink()), Granted: unit.Kbps(p.GetGranted()), Returned: unit.Kbps(p.GetReturned()), Draining: p.GetDraining(),
		Urgent: p.GetUrgent(), Advice: fromAdvice(p.GetAdvice()),
	}
}

func toWitness(v *Witness) *pb.MainWitness {
	return &pb.MainWitness{Promise: v.Promise, Entry: toEntryID(&v.Entry)}
}

func fromWitness(p *pb.MainWitness) Witness {
	return Witness{Promise: p.GetPromise(), Entry: fromEntryID(p.GetEntry())}
}

func toEntryID(v *EntryID) *pb.MainEntryID {
	return &pb.MainEntryID{Term: uint64(v.Term), Index: v.Index}
}

func fromEntryID(p *pb.MainEntryID) EntryID {
	return EntryID{Term: unit.Term(p.GetTerm()), Index: p.GetIndex()}
}

func toRaft(v *Raft) *pb.MainRaft {
	return &pb.MainRaft{
		Route: toRoute(&v.Route), Type: uint32(v.Type), Term: uint64(v.Term), Entry: toEntryID(&v.Entry),
		Commit: v.Commit, Reject: v.Reject, Hint: v.Hint, Entries: toEach(v.Entries, toRaftEntry),
		Roster: v.Roster, Fitness: uint32(v.Fitness), Sync: int64(v.Sync), Incarnation: v.Incarnation,
		VoteNonce: v.VoteNonce, Calm: v.Calm, Quiet: v.Quiet, Pair: v.Pair,
	}
}

func fromRaft(p *pb.MainRaft) Raft {
	return Raft{
		Route: fromRoute(p.GetRoute()), Type: uint8(p.GetType()), Term: unit.Term(p.GetTerm()), Entry: fromEntryID(p.GetEntry()),
		Commit: p.GetCommit(), Reject: p.GetReject(), Hint: p.GetHint(), Entries: fromEach(p.GetEntries(), fromRaftEntry),
		Roster: p.GetRoster(), Fitness: uint8(p.GetFitness()), Sync: time.Duration(p.GetSync()), Incarnation: p.GetIncarnation(),
		VoteNonce: p.GetVoteNonce(), Calm: p.GetCalm(), Quiet: p.GetQuiet(), Pair: p.GetPair(),
	}
}

func toRoute(v *Route) *pb.MainRoute {
	return &pb.MainRoute{
		Steward: uint32(v.Steward), Generation: uint32(v.Generation), From: v.From, To: v.To,
	}
}

func fromRoute(p *pb.MainRoute) Route {
	return Route{
		Steward: unit.StewardID(p.GetSteward()), Generation: unit.Generation(p.GetGeneration()), From: p.GetFrom(), To: p.GetTo(),
	}
}

func toRaftEntry(v *RaftEntry) *pb.MainRaftEntry {
	return &pb.MainRaftEntry{Term: uint64(v.Term), Change: v.Change, Data: v.Data}
}

func fromRaftEntry(p *pb.MainRaftEntry) RaftEntry {
	return RaftEntry{Term: unit.Term(p.GetTerm()), Change: p.GetChange(), Data: p.GetData()}
}

func toShip(v *Ship) *pb.MainShip {
	return &pb.MainShip{
		Attempt: toAttempt(&v.Attempt), Prev: toMark(&v.Prev), Parts: toEach(v.Parts, toPart), SentAt: int64(v.SentAt),
		Gap: v.Gap, Confirm: v.Confirm, Sync: v.Sync, Fed: v.Fed,
		Called: v.Called,
	}
}

func fromShip(p *pb.MainShip) Ship {
	return Ship{
		Attempt: fromAttempt(p.GetAttempt()), Prev: fromMark(p.GetPrev()), Parts: fromEach(p.GetParts(), fromPart), SentAt: unit.Mono(p.GetSentAt()),
		Gap: p.GetGap(), Confirm: p.GetConfirm(), Sync: p.GetSync(), Fed: p.GetFed(),
		Called: p.GetCalled(),
	}
}

func toAttempt(v *Attempt) *pb.MainAttempt {
	return &pb.MainAttempt{Run: v.Run, N: v.N}
}

func fromAttempt(p *pb.MainAttempt) Attempt {
	return Attempt{Run: p.GetRun(), N: p.GetN()}
}

func toPart(v *Part) *pb.MainPart {
	return &pb.MainPart{End: toMark(&v.End), Frame: toFrame(&v.Frame)}
}

func fromPart(p *pb.MainPart) Part {
	return Part{End: fromMark(p.GetEnd()), Frame: fromFrame(p.GetFrame())}
}

func toMark(v *Mark) *pb.MainMark {
	return &pb.MainMark{Incarnation: v.Incarnation, Run: v.Run, Pos: uint64(v.Pos)}
}

func fromMark(p *pb.MainMark) Mark {
	return Mark{Incarnation: p.GetIncarnation(), Run: p.GetRun(), Pos: unit.Position(p.GetPos())}
}

func toFrame(v *Frame) *pb.MainFrame {
	return &pb.MainFrame{Base: v.Base, Trim: v.Trim, Data: v.Data}
}

func fromFrame(p *pb.MainFrame) Frame {
	return Frame{Base: p.GetBase(), Trim: p.GetTrim(), Data: p.GetData()}
}

func toHeader(v *Header) *pb.MainHeader {
	return &pb.MainHeader{
		Seq: v.Seq, Ack: v.Ack, Full: v.Full, Urgent: v.Urgent,
		Resend: v.Resend, Deferred: int64(v.Deferred),
	}
}

func fromHeader(p *pb.MainHeader) Header {
	return Header{
		Seq: p.GetSeq(), Ack: p.GetAck(), Full: p.GetFull(), Urgent: p.GetUrgent(),
		Resend: p.GetResend(), Deferred: time.Duration(p.GetDeferred()),
	}
}

func toSignal(v *Signal) *pb.MainSignal {
	return &pb.MainSignal{
		Requests: v.Requests, Freed: int64(v.Freed), Refill: v.Refill, Trip: v.Trip,
		Idle: v.Idle, Contested: uint32(v.Contested), Trusted: v.Trusted, Sizes: toSizes(&v.Sizes),
		Timing: toTiming(&v.Timing), Need: int64(v.Need), Least: int64(v.Least), Want: int64(v.Want),
		WantLeast: int64(v.WantLeast),
	}
}

func fromSignal(p *pb.MainSignal) Signal {
	return Signal{
		Requests: p.GetRequests(), Freed: unit.Kbps(p.GetFreed()), Refill: p.GetRefill(), Trip: p.GetTrip(),
		Idle: p.GetIdle(), Contested: uint8(p.GetContested()), Trusted: p.GetTrusted(), Sizes: fromSizes(p.GetSizes()),
		Timing: fromTiming(p.GetTiming()), Need: unit.Kbps(p.GetNeed()), Least: unit.Kbps(p.GetLeast()), Want: unit.Kbps(p.GetWant()),
		WantLeast: unit.Kbps(p.GetWantLeast()),
	}
}

func toSizes(v *Sizes) *pb.MainSizes {
	return &pb.MainSizes{
		Samples: uint32(v.Samples), Mean: int64(v.Mean), Sample: int64(v.Sample), Large: int64(v.Large),
		Peak: int64(v.Peak), PeakEvery: uint32(v.PeakEvery), Recurs: v.Recurs,
	}
}

func fromSizes(p *pb.MainSizes) Sizes {
	return Sizes{
		Samples: uint16(p.GetSamples()), Mean: unit.Kbps(p.GetMean()), Sample: unit.Kbps(p.GetSample()), Large: unit.Kbps(p.GetLarge()),
		Peak: unit.Kbps(p.GetPeak()), PeakEvery: uint16(p.GetPeakEvery()), Recurs: p.GetRecurs(),
	}
}

func toTiming(v *Timing) *pb.MainTiming {
	return &pb.MainTiming{
		AfterRequest: toGaps(&v.AfterRequest), AfterRelease: toGaps(&v.AfterRelease), Burst: uint32(v.Burst), Thirds: uint32(v.Thirds),
		Lasting: uint32(v.Lasting),
	}
}

func fromTiming(p *pb.MainTiming) Timing {
	return Timing{
		AfterRequest: fromGaps(p.GetAfterRequest()), AfterRelease: fromGaps(p.GetAfterRelease()), Burst: uint8(p.GetBurst()), Thirds: uint8(p.GetThirds()),
		Lasting: uint8(p.GetLasting()),
	}
}

func toGaps(v *Gaps) *pb.MainGaps {
	return &pb.MainGaps{Count: uint32(v.Count), ByClass: v.ByClass[:]}
}

func fromGaps(p *pb.MainGaps) Gaps {
	return Gaps{Count: uint8(p.GetCount()), ByClass: six(p.GetByClass())}
}

func toAdvice(v *Advice) *pb.MainAdvice {
	return &pb.MainAdvice{
		Low: int64(v.Low), Keep: int64(v.Keep), High: int64(v.High), Boost: int64(v.Boost),
		Linger: v.Linger, Retain: v.Retain, Trim: v.Trim, Declined: v.Declined,
		Served: int64(v.Served), TooLarge: int64(v.TooLarge), Promised: int64(v.Promised), Turnover: int64(v.Turnover),
		Trip: v.Trip, Scarce: v.Scarce, Refused: v.Refused, Full: v.Full,
		Rationed: v.Rationed, Shed: int64(v.Shed),
	}
}

func fromAdvice(p *pb.MainAdvice) Advice {
	return Advice{
		Low: unit.Kbps(p.GetLow()), Keep: unit.Kbps(p.GetKeep()), High: unit.Kbps(p.GetHigh()), Boost: unit.Kbps(p.GetBoost()),
		Linger: p.GetLinger(), Retain: p.GetRetain(), Trim: p.GetTrim(), Declined: p.GetDeclined(),
		Served: unit.Kbps(p.GetServed()), TooLarge: unit.Kbps(p.GetTooLarge()), Promised: unit.Kbps(p.GetPromised()), Turnover: unit.Kbps(p.GetTurnover()),
		Trip: p.GetTrip(), Scarce: p.GetScarce(), Refused: p.GetRefused(), Full: p.GetFull(),
		Rationed: p.GetRationed(), Shed: unit.Kbps(p.GetShed()),
	}
}

func toCaller(v *Caller) *pb.MainCaller {
	return &pb.MainCaller{
		Node: uint32(v.Node), Epoch: uint32(v.Epoch), Run: v.Run, Pos: uint64(v.Pos),
	}
}

func fromCaller(p *pb.MainCaller) Caller {
	return Caller{
		Node: unit.NodeID(p.GetNode()), Epoch: unit.Epoch(p.GetEpoch()), Run: p.GetRun(), Pos: unit.Position(p.GetPos()),
	}
}

func toTransfer(v *Transfer) *pb.MainTransfer {
	return &pb.MainTransfer{Caller: toCaller(&v.Caller), Link: uint32(v.Link), Total: int64(v.Total)}
}

func fromTransfer(p *pb.MainTransfer) Transfer {
	return Transfer{Caller: fromCaller(p.GetCaller()), Link: unit.LinkID(p.GetLink()), Total: unit.Kbps(p.GetTotal())}
}

func toTerm(v *Term) *pb.MainTerm {
	return &pb.MainTerm{Now: int64(v.Now), Length: int64(v.Length)}
}

func fromTerm(p *pb.MainTerm) Term {
	return Term{Now: unit.Time(p.GetNow()), Length: time.Duration(p.GetLength())}
}

func toRenew(v *Renew) *pb.MainRenew {
	return &pb.MainRenew{Caller: toCaller(&v.Caller), Term: toTerm(&v.Term)}
}

func fromRenew(p *pb.MainRenew) Renew {
	return Renew{Caller: fromCaller(p.GetCaller()), Term: fromTerm(p.GetTerm())}
}

func toPlan(v *Plan) *pb.MainPlan {
	return &pb.MainPlan{
		Cluster: v.Cluster, Version: v.Version, MaxTTL: int64(v.MaxTTL), Lease: int64(v.Lease),
		Reach: int64(v.Reach), Nodes: toEach(v.Nodes, toNode), Links: toEach(v.Links, toLink), Stewards: toEach(v.Stewards, toSteward),
		Features: v.Features, LimitsMade: v.LimitsMade, Author: v.Author, ReachEnds: int64(v.ReachEnds),
		Wait: int64(v.Wait), Outline: v.Outline,
	}
}

func fromPlan(p *pb.MainPlan) Plan {
	return Plan{
		Cluster: p.GetCluster(), Version: p.GetVersion(), MaxTTL: time.Duration(p.GetMaxTTL()), Lease: time.Duration(p.GetLease()),
		Reach: time.Duration(p.GetReach()), Nodes: fromEach(p.GetNodes(), fromNode), Links: fromEach(p.GetLinks(), fromLink), Stewards: fromEach(p.GetStewards(), fromSteward),
		Features: p.GetFeatures(), LimitsMade: p.GetLimitsMade(), Author: p.GetAuthor(), ReachEnds: unit.Time(p.GetReachEnds()),
		Wait: time.Duration(p.GetWait()), Outline: p.GetOutline(),
	}
}

func toNode(v *Node) *pb.MainNode {
	return &pb.MainNode{
		Name: v.Name, Region: v.Region, PeerAddr: v.PeerAddr, APIAddr: v.APIAddr,
		State: uint32(v.State), Paths: toEach(v.Paths, toPath), Backups: ids[uint32](v.Backups), Peers: ids[uint32](v.Peers),
		TrustDisk: uint32(v.TrustDisk), Steward: int32(v.Steward), FormerPeers: v.FormerPeers, FormerAPIs: v.FormerAPIs,
		FormerBackups: ids[uint32](v.FormerBackups), Returns: int64(v.Returns), Tracked: v.Tracked, StewardMachine: v.StewardMachine,
	}
}

func fromNode(p *pb.MainNode) Node {
	return Node{
		Name: p.GetName(), Region: p.GetRegion(), PeerAddr: p.GetPeerAddr(), APIAddr: p.GetAPIAddr(),
		State: uint8(p.GetState()), Paths: fromEach(p.GetPaths(), fromPath), Backups: ids[unit.NodeID](p.GetBackups()), Peers: ids[unit.NodeID](p.GetPeers()),
		TrustDisk: uint8(p.GetTrustDisk()), Steward: int8(p.GetSteward()), FormerPeers: p.GetFormerPeers(), FormerAPIs: p.GetFormerAPIs(),
		FormerBackups: ids[unit.NodeID](p.GetFormerBackups()), Returns: int(p.GetReturns()), Tracked: p.GetTracked(), StewardMachine: p.GetStewardMachine(),
	}
}

func toPath(v *Path) *pb.MainPath {
	return &pb.MainPath{Name: v.Name, Links: ids[uint32](v.Links), Protect: ids[uint32](v.Protect)}
}

func fromPath(p *pb.MainPath) Path {
	return Path{Name: p.GetName(), Links: ids[unit.LinkID](p.GetLinks()), Protect: ids[unit.LinkID](p.GetProtect())}
}

func toLink(v *Link) *pb.MainLink {
	return &pb.MainLink{
		Name: v.Name, Capacity: int64(v.Capacity), Steward: uint32(v.Steward), Sharers: ids[uint32](v.Sharers),
		Former: ids[uint32](v.Former), FirstName: v.FirstName, Was: v.Was, Between: v.Between,
		Reuses: v.Reuses,
	}
}

func fromLink(p *pb.MainLink) Link {
	return Link{
		Name: p.GetName(), Capacity: unit.Kbps(p.GetCapacity()), Steward: unit.StewardID(p.GetSteward()), Sharers: ids[unit.NodeID](p.GetSharers()),
		Former: ids[unit.NodeID](p.GetFormer()), FirstName: p.GetFirstName(), Was: p.GetWas(), Between: p.GetBetween(),
		Reuses: p.GetReuses(),
	}
}

func toSteward(v *Steward) *pb.MainSteward {
	return &pb.MainSteward{
		Name: v.Name, Region: v.Region, Generation: uint32(v.Generation), Founders: ids[uint32](v.Founders),
		FoundedAt: int64(v.FoundedAt), Seats: ids[uint32](v.Seats),
	}
}

func fromSteward(p *pb.MainSteward) Steward {
	return Steward{
		Name: p.GetName(), Region: p.GetRegion(), Generation: unit.Generation(p.GetGeneration()), Founders: ids[unit.NodeID](p.GetFounders()),
		FoundedAt: unit.Time(p.GetFoundedAt()), Seats: ids[unit.NodeID](p.GetSeats()),
	}
}

func toOp(v *Op) *pb.MainOp {
	return &pb.MainOp{Grant: toOptional(v.Grant, toTransfer), Return: toOptional(v.Return, toTransfer), Renew: toOptional(v.Renew, toRenew)}
}

func fromOp(p *pb.MainOp) Op {
	return Op{Grant: fromOptional(p.GetGrant(), fromTransfer), Return: fromOptional(p.GetReturn(), fromTransfer), Renew: fromOptional(p.GetRenew(), fromRenew)}
}

func toEntry(v *Entry) *pb.MainEntry {
	return &pb.MainEntry{Ops: toEach(v.Ops, toOp)}
}

func fromEntry(p *pb.MainEntry) Entry {
	return Entry{Ops: fromEach(p.GetOps(), fromOp)}
}
