package cli

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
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
	e, a := newEdgeToUpgrade(t)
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

// withRevokedAdmin founds a cluster that has added and revoked a second admin, and returns that one's key.
func withRevokedAdmin(t *testing.T, e *scriptedEdge, a *admin) plan.SigningKey {
	e.plan = withAddresses(e.plan)
	foundSigned(t, e, a)
	file := filepath.Join(t.TempDir(), "former.json")
	if err := cmp.Or(a.addToken("former", plan.RoleAdmin, "", file), a.revokeToken("former")); err != nil {
		t.Fatal(err)
	}
	return sure(pki.LoadCredential(file)).SigningKey
}

// forgedWith returns a plan of the same rank that has a thief's token.
func forgedWith(genuine *plan.Plan, key plan.SigningKey) *plan.Plan {
	forged := new(*genuine)
	forged.Tokens = []plan.Token{{Name: "thief", Role: plan.RoleAdmin}}
	forged.Sign(nil, key)
	return forged
}

func TestARevokedAdminsPlanDoesNotPassForTheFolders(t *testing.T) {
	e, a := newScriptedEdge(t)
	key := withRevokedAdmin(t, e, a)
	forged := forgedWith(e.plan, key)
	e.plan = forged
	if _, err := changeWait(a); err == nil || e.plan != forged {
		t.Errorf("the command has signed: %v", err)
	}
}

func TestApplyKeepsNothingOfAPreviewThatHadAnotherSeal(t *testing.T) {
	e, a := newScriptedEdge(t)
	key := withRevokedAdmin(t, e, a)
	genuine, older := e.plan, new(*e.plan)
	older.Stewards = slices.Clone(older.Stewards)
	older.Stewards[plan.Arbiter].FoundedAt-- // An older plan may be by an admin who has been revoked since.
	e.plan = forgedWith(older, key)
	p := sure(a.propose(parseTopology(t, oneEdge+"lease: 1h\n")))
	e.plan = genuine
	if _, err := a.change(false, p.derive); slices.Contains(tokenNames(e.plan), "thief") {
		t.Errorf("the command has signed the thief's token: %v", err)
	}
}

// A credential file lists keys that were valid, and hears of no revocation.
func TestKnownIssueACommandWithNoFolderBelievesARevokedAdmin(t *testing.T) {
	e, a := newScriptedEdge(t)
	api := a.to.api
	key := withRevokedAdmin(t, e, a)
	e.plan, a.to.api = forgedWith(e.plan, key), api
	if _, err := changeWait(a); err != nil || e.plan.Seal.By != a.credential.SigningKey.Public() {
		t.Errorf("the issue has gone: %v", err)
	}
}

// beforeSigning gives the command the folder of an earlier release's cluster, and a second admin's file, which it uses.
func beforeSigning(t *testing.T, e *scriptedEdge, a *admin) (files []string) {
	e.plan = withAddresses(e.plan)
	e.plan.Features = plan.BaseFeatures
	foundSigned(t, e, a)
	files = []string{filepath.Join(t.TempDir(), "alice.json"), filepath.Join(a.to.dir, nodedir.AdminFile)}
	if err := a.addToken("alice", plan.RoleAdmin, "", files[0]); err != nil {
		t.Fatal(err)
	}
	a.startAgainWith(files[0])
	return files
}

func (a *admin) startAgainWith(file string) {
	a.to.credential, a.credential, a.doubt, a.fetched = file, sure(pki.LoadCredential(file)), nil, lastPlan{}
}

func TestFinishUpgradeIsRepeatedWithEitherFileAfterAnInterruption(t *testing.T) {
	for again := range 2 {
		e, a := newEdgeToUpgrade(t)
		files := beforeSigning(t, e, a)
		running := a.cmd.Context()
		interrupted, interrupt := context.WithCancel(running)
		a.cmd.SetContext(interrupted)
		e.propose = func(next *plan.Plan) error { e.plan = next; interrupt(); return errAnswerLost }
		if err := a.finishUpgrade(true); err == nil {
			t.Fatal("the command was not interrupted")
		}

		var said strings.Builder
		a.cmd.SetContext(running)
		a.startAgainWith(files[again])
		a.talk = &said
		if err := a.finishUpgrade(true); err != nil || !strings.Contains(said.String(), files[again]+" now has the signing key") {
			t.Errorf("with %s the command gives %v, and says: %s", files[again], err, &said)
		}
		if len(sure(pki.LoadCredential(files[again])).Signers) == 0 {
			t.Errorf("%s does not say that the cluster signs", files[again])
		}
		for _, file := range files {
			if err := checkGenuine(e.plan, nil, sure(pki.LoadCredential(file))); err != nil {
				t.Errorf("%s does not believe the cluster: %v", file, err)
			}
		}
	}
}

// Any of them may win and then be interrupted, so the file must have the key of each from the start.
func TestRunsOfFinishUpgradeWithOneFileAgreeOnItsKey(t *testing.T) {
	e, a := newEdgeToUpgrade(t)
	file := beforeSigning(t, e, a)[0]
	runs := make([][]firstSigner, 16)
	var all sync.WaitGroup
	for i := range runs {
		run := &admin{connection: &connection{credential: a.credential}, to: a.to}
		all.Go(func() { runs[i] = sure(run.makeFirstSigners(e.plan)) })
	}
	all.Wait()
	for _, signer := range slices.Concat(runs...) {
		if sure(pki.LoadCredential(signer.path)).SigningKey != signer.key {
			t.Fatalf("a run would have the cluster trust a key that %s lacks", signer.path)
		}
	}
	if left := sure(os.ReadDir(filepath.Dir(file))); len(left) != 1 {
		t.Errorf("the file's folder has %v", left)
	}
}
