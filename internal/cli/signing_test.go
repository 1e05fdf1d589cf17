package cli

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// foundSigned gives the edge a signed plan, and the command its folder and its admin's credential.
func foundSigned(t *testing.T, e *scriptedEdge, a *admin) *nodedir.Cluster {
	a.to.api, a.to.dir, a.to.credentialName = "", t.TempDir(), nodedir.AdminFile
	folder := sure(nodedir.Found(a.to.dir, e.plan, time.Hour))
	e.plan, a.credential = folder.Plan, sure(pki.LoadCredential(filepath.Join(folder.Dir, nodedir.AdminFile)))
	return folder
}

func changeWait(a *admin) (*plan.Plan, error) {
	return a.change(false, func(old *plan.Plan, _ []string) (*plan.Plan, error) {
		return placement.Amend(old, func(next *plan.Plan) { next.Wait++ }), nil
	})
}

func TestACommandSignsNothingThatALyingNodeShowsIt(t *testing.T) {
	thief := pki.NewSigningKey()
	lies := map[string]func(p *plan.Plan, admin plan.PublicKey){
		"another token": func(p *plan.Plan, _ plan.PublicKey) { p.Tokens = []plan.Token{{Name: "thief", Role: plan.RoleAdmin}} },
		"a chain of its own": func(p *plan.Plan, admin plan.PublicKey) {
			p.Signers = nil
			p.AddSigner("thief", thief.Public(), thief)
			p.AddSigner(plan.FoundingAdminToken, admin, thief)
			p.Sign(nil, thief)
		},
		"no signers": func(p *plan.Plan, _ plan.PublicKey) { p.Signers, p.Seal, p.Version = nil, plan.Seal{}, p.Version+1 },
	}
	for name, lie := range lies {
		for _, withFolder := range []bool{true, false} {
			e, a := newScriptedEdge(t)
			api := a.to.api
			e.plan = withAddresses(e.plan)
			genuine := foundSigned(t, e, a).Plan
			if !withFolder {
				a.to.api = api
			}
			e.plan = new(*genuine)
			lie(e.plan, a.credential.SigningKey.Public())
			shown := e.plan.Seal
			if _, err := changeWait(a); e.plan.Seal != shown {
				t.Errorf("shown %s, with a folder (%t), the command has signed: %v", name, withFolder, err)
			}
			_ = a.record(placement.Amend(e.plan, func(*plan.Plan) {})) // Some commands record a plan that they did not make.
			if kept := sure(nodedir.OpenCluster(a.to.dir)).Plan; kept.Version != genuine.Version {
				t.Errorf("shown %s, the folder has taken it", name)
			}
		}
	}
}

func TestACommandSignsNoSuccessorOfAnOlderPlanThanItsFolders(t *testing.T) {
	e, a := newScriptedEdge(t)
	e.plan = withAddresses(e.plan)
	first := foundSigned(t, e, a).Plan
	if _, err := changeWait(a); err != nil || e.plan.Fit() != plan.AsSigned {
		t.Fatalf("an honest change is not signed: %v", err)
	}
	e.plan, a.patience = first, 0
	if _, err := changeWait(a); err == nil || !strings.Contains(err.Error(), "only version 1") || e.plan != first {
		t.Errorf("the command says %v", err)
	}
}

func TestFinishUpgradeDoesNotBeginAgainForANodeThatShowsAnUnsignedPlan(t *testing.T) {
	e, a := newScriptedEdge(t)
	api := a.to.api
	e.plan = withAddresses(e.plan)
	e.plan.Features = plan.BaseFeatures
	unsigned := foundSigned(t, e, a).Plan
	if err := a.finishUpgrade(true); err != nil || e.plan.Fit() != plan.AsSigned {
		t.Fatalf("the upgraded plan is not signed: %v", err)
	}
	a.credential = sure(pki.LoadCredential(filepath.Join(a.to.dir, nodedir.AdminFile)))
	if err := (plan.Anchors{Valid: a.credential.Signers}).CheckSigner(e.plan); err != nil {
		t.Fatalf("the credential file does not know the signer: %v", err)
	}
	e.plan, a.to.api = unsigned, api
	if err := a.finishUpgrade(true); err == nil || e.plan != unsigned {
		t.Errorf("the command says %v", err)
	}
}
