package cli

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/unit"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

var errSilentNode = errors.New("it does not answer")

// renewal is one node's new file in the cluster's folder.
type renewal struct{ node, path string }

// deliver sends nodes their renewed files, and names those that still lack them. That is no failure, since the files can be copied.
func (s *signer) deliver(cmd *cobra.Command, ids []unit.NodeID, paths []string, acrossCAs bool) error {
	witnesses, err := s.witnesses(acrossCAs)
	if err != nil {
		return err
	}
	renewals := make([]renewal, len(ids))
	for i, id := range ids {
		renewals[i] = renewal{s.Plan.Nodes[id].Name, paths[i]}
	}
	var done []string
	a, err := connectAdmin(cmd, &target{dir: s.Dir, credentialName: nodedir.AdminFile})
	if err == nil {
		defer a.close()
		all := func(names []string) string { return strings.Join(names, ", ") } // Nothing else tells which they are.
		done, err = forEachListing(all, renewals, func(r renewal) string { return r.node }, func(r renewal) error { return a.sendRenewal(r, witnesses) })
	}
	cmd.PrintErrf("%d of %d nodes have their new certificate.\n", len(done), len(ids))
	if err != nil {
		cmd.PrintErrf("%v\nRenew the others again later, or copy their files to them.\n", plainError(err))
	}
	return nil
}

// witnesses are the CAs whose word counts on who is to get a node's new key. A CA may be being replaced because its key was stolen.
func (s *signer) witnesses(acrossCAs bool) ([]*x509.Certificate, error) {
	if acrossCAs {
		return s.Trusted()
	}
	authority, err := s.Authority()
	if err != nil {
		return nil, err
	}
	return []*x509.Certificate{authority.Certificate()}, nil
}

func (a *admin) sendRenewal(r renewal, witnesses []*x509.Certificate) error {
	renewed, err := os.ReadFile(r.path)
	if err != nil {
		return err
	}
	shown, err := a.renewCertificate(r.node, nil)
	if err != nil {
		return err
	}
	sealed, err := pki.SealRenewal(renewed, shown, witnesses)
	switch {
	case errors.Is(err, pki.ErrRenewed): // It runs in the cluster's own folder.
		return nil
	case errors.Is(err, pki.ErrOlderCA):
		return fmt.Errorf("%w; give --old-ca-is-safe if that CA's key cannot have been stolen", err)
	case err != nil:
		return err
	}
	now, err := a.renewCertificate(r.node, sealed)
	if status.Code(err) == codes.FailedPrecondition { // Its key may be gone, through another command or an attempt whose answer was lost.
		if again, unasked := a.renewCertificate(r.node, nil); unasked == nil && !bytes.Equal(again, shown) {
			now, err = again, nil
		}
	}
	if err == nil && !bytes.Equal(now, pki.AllCertificates(renewed)[0].Raw) {
		return errors.New("it shows another certificate, as after another renewal at the same time")
	}
	return err
}

func (a *admin) renewCertificate(node string, sealed []byte) (shown []byte, _ error) {
	answer, err := adminCall[v1.RenewCertificateResponse](a, v1.AdminService_RenewCertificate_FullMethodName, &v1.RenewCertificateRequest{Node: node, Sealed: sealed})
	if err == nil && len(answer.Certificate) == 0 {
		return nil, errSilentNode
	}
	return answer.GetCertificate(), err
}
