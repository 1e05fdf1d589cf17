package operator

import (
	"context"
	"errors"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/plan"
)

// renewalTimeout allows for a first connection and four syncs.
const renewalTimeout = 5 * time.Second

// Identity is the node's own certificate, as pki.Identity keeps it.
type Identity interface {
	Shown() []byte
	Renew(sealed []byte) error
}

// RenewCertificate implements AdminService.
func (s *Service) RenewCertificate(ctx context.Context, r *v1.RenewCertificateRequest) (*v1.RenewCertificateResponse, error) {
	p := s.node.Plan()
	if !p.Allows(plan.GrowthFeatures) {
		return nil, reason.Refused.New("nodes pass certificates on only after 'headroom finish-upgrade'")
	}
	id, err := findNode(p, r.Node)
	if err != nil {
		return nil, err
	}
	answer, err := s.askWithin(ctx, renewalTimeout, id, question{Topic: topicCertificate, Sealed: r.Sealed, Token: tokenOf(ctx)})
	if _, silent := errors.AsType[unanswered](err); silent { // Asking through another node would only take as long again.
		return &v1.RenewCertificateResponse{}, nil
	}
	return &v1.RenewCertificateResponse{Certificate: answer.Certificate}, err
}

func (s *Service) renewOwnCertificate(q question, author string) (reply, error) {
	if len(q.Sealed) > 0 {
		if err := s.Identity.Renew(q.Sealed); err != nil {
			return reply{}, reason.Refused.New(err.Error())
		}
		s.logChange(author, "renew this node's certificate")
	}
	return reply{Certificate: s.Identity.Shown()}, nil
}
