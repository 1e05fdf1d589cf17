package operator

import (
	"context"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/codec"
)

// diskBasis names one process, and how many words about its disk it has taken. A later process may run from another disk.
type diskBasis struct {
	Process uint64 `pb:"1"`
	Taken   int    `pb:"2"`
}

// attestations is what this process has been told of its disk. It is used only within Node.Do.
type attestations struct {
	process uint64
	taken   int
	last    topic
}

func (a *attestations) basis() diskBasis { return diskBasis{a.process, a.taken} }

// take reports whether an order is to be carried out. A repeat of the last one succeeds without that.
func (a *attestations) take(word topic, seen *diskBasis) (due bool, _ error) {
	switch {
	case seen == nil || *seen == a.basis():
		a.taken, a.last = a.taken+1, word
		return true, nil
	case seen.Process != a.process:
		return false, reason.Refused.New("it has restarted since the order was made; give it again if it still holds")
	case seen.Taken == a.taken-1 && word == a.last:
		return false, nil
	}
	return false, reason.Refused.New("something else has been attested about its disk since the order was made; give it again if it still holds")
}

func (s *Service) basisToAttest(ctx context.Context, edge string) (*v1.GetBasisResponse, error) {
	id, err := findNode(s.node.Plan(), edge)
	if err != nil {
		return nil, err
	}
	r, err := s.askPatiently(ctx, id, question{Topic: topicDiskBasis})
	return &v1.GetBasisResponse{Basis: codec.Marshal(&r.Basis)}, err
}

func (s *Service) ownDiskBasis() (b basis) {
	s.node.Do(func(c Core) { b.Disk, b.NewestRun = new(s.attested.basis()), newestRun(c) })
	return b
}

// AttestChoice is what an operator asks of 'attest'. With neither field it only gives up backups, which cannot overbook a link.
type AttestChoice struct {
	Members    bool // The disks of waiting members have lost nothing, and their replicas may rely on that.
	DiskIntact bool // So it is with all waiting nodes, and their edges may rely on it too.
}

// Order returns the request for a node that waits for some backups, or as a steward's member. It is nil if the choice has none.
func (c AttestChoice) Order(node string, backups []string, memberWaits bool) *v1.AttestRequest {
	r := &v1.AttestRequest{Edge: node, GiveUpBackups: backups}
	switch {
	case c.DiskIntact && (memberWaits || len(backups) > 0):
		r.Disk = v1.Disk_DISK_INTACT
	case len(backups) > 0:
	case c.Members && memberWaits:
		r.Disk = v1.Disk_DISK_REPLICAS_INTACT
	default:
		return nil
	}
	return r
}

var attestTopics = map[v1.Disk]topic{
	v1.Disk_DISK_UNSPECIFIED:     topicGiveUp,
	v1.Disk_DISK_REPLICAS_INTACT: topicReplicasIntact,
	v1.Disk_DISK_INTACT:          topicIntact,
	v1.Disk_DISK_PUT_BACK:        topicPutBack,
}

// Attest implements AdminService.
func (s *Service) Attest(ctx context.Context, r *v1.AttestRequest) (*v1.AttestResponse, error) {
	topic, ok := attestTopics[r.Disk]
	if !ok || topic == topicGiveUp && len(r.GiveUpBackups) == 0 {
		return nil, reason.InvalidRequest.New("say what is attested of the disk, or which backups are given up")
	}
	q := question{Topic: topic, Fate: s.fate(r.NeverAgain)}
	for _, name := range r.GiveUpBackups {
		id, err := findNode(s.node.Plan(), name)
		if err != nil {
			return nil, err
		}
		q.Backups = append(q.Backups, id)
	}
	b, err := parseBasis(r.Basis)
	if err != nil || len(r.Basis) > 0 && b.Disk == nil {
		return nil, errWrongBasis
	}
	q.Basis = b
	return &v1.AttestResponse{}, s.order(ctx, r.Edge, q)
}

// attestOwnDisk confirms a put-back only once it is saved. A crash would lose it, and the next start would believe the disk.
func (s *Service) attestOwnDisk(ctx context.Context, q question, author string) (err error) {
	var changes []string
	s.node.Do(func(c Core) {
		if q.Topic == topicPutBack && c.RunEnded() {
			err = reason.Unavailable.New("it is stopping, and can save no declaration; give it with --node-dir before the next start, or again after it")
			return
		}
		if refusal := c.MayAttestDisk(q.Fate); q.Topic == topicIntact && refusal != nil {
			err = reason.Refused.New(refusal.Error())
			return
		}
		var due, halfGivenUp bool
		attested := s.attested
		if due, err = attested.take(q.Topic, q.Basis.Disk); !due {
			return
		}
		if q.Backups, halfGivenUp, err = giveUpHalf(c, s.node.Self(), q); err != nil {
			return
		} else if halfGivenUp {
			changes = append(changes, "give up the other half of this edge's pair")
		}
		s.attested = attested
		switch q.Topic {
		case topicPutBack:
			c.DeclarePutBack()
			changes = append(changes, "declare that this edge's disk was put back")
		case topicReplicasIntact:
			c.VouchForReplicas()
			changes = append(changes, "attest that this node's replicas have lost nothing")
		case topicIntact:
			c.VouchForReplicas()
			c.AttestDisk()
			changes = append(changes, "attest that this edge's disk has lost nothing")
		}
		for _, id := range c.GiveUpBackups(q.Backups) {
			changes = append(changes, "give up the copy of this edge's log on "+nodeName(c.Plan(), id))
		}
	})
	for _, change := range changes {
		s.logChange(author, change)
	}
	if err != nil || q.Topic != topicPutBack {
		return err
	}
	if !s.awaitSaves(ctx) {
		return reason.Unavailable.New("its disk has not saved the declaration; give it again, or with --node-dir before the next start")
	}
	return nil
}
