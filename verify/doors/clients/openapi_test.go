package clients

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"go.yaml.in/yaml/v4"

	"headroom/internal/host/nodedir"
	"headroom/verify/doors/rig"
)

const openAPI = "../../../proto/openapi.yaml"

func TestTheOpenAPIFileIsCurrent(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	generate := exec.Command(rig.Installed(t, "buf"), "generate", "../proto", "--template", "../proto/buf.gen.openapi.yaml", "--output", dir)
	generate.Dir = "../../../api"
	said, err := generate.CombinedOutput()
	rig.Check(t, rig.Unless(err == nil, "%v: %s", err, said))
	if differences, err := rig.Run("diff", openAPI, filepath.Join(dir, "openapi.yaml")); err != nil {
		t.Errorf("run 'go generate ./api':\n%s", differences)
	}
}

func TestRealCallsMatchTheOpenAPIFile(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile(openAPI)
	rig.Check(t, err)
	var document map[string]any
	rig.Check(t, yaml.Unmarshal(text, &document))
	for _, schema := range document["components"].(map[string]any)["schemas"].(map[string]any) {
		if schema := schema.(map[string]any); schema["properties"] != nil {
			schema["additionalProperties"] = false // The file leaves room for later releases, but this one's fields must all be there.
		}
	}
	compiler := jsonschema.NewCompiler()
	compiler.AssertFormat()
	rig.Check(t, compiler.AddResource("openapi", document))
	validate := func(path, part string, body []byte) error {
		schema, err := compiler.Compile("openapi#/paths/" + strings.ReplaceAll(path, "/", "~1") + "/post/" + part + "/content/application~1json/schema")
		rig.Check(t, err)
		value, err := jsonschema.UnmarshalJSON(bytes.NewReader(body))
		rig.Check(t, err)
		return schema.Validate(value)
	}

	c := rig.StartCluster(t, network)
	var admin struct{ Token string }
	text, err = os.ReadFile(filepath.Join(c.Dir, nodedir.AdminFile))
	rig.Check(t, err)
	rig.Check(t, json.Unmarshal(text, &admin))
	const wish = `"path":"iptv","options":[{"kbps":25000},{"kbps":8000}],"group":"news","ttl":"30s","wait":"5s"`
	for _, call := range [][3]string{
		{"AdmissionService/Ensure", `{"id":"a","sequence":"2",` + wish + `}`, `"admitted"`},
		{"AdmissionService/Ensure", `{"id":"a","sequence":"1",` + wish + `}`, `"outdated"`},
		{"AdmissionService/Ensure", `{"id":"a","sequence":"3","path":"iptv","kbps":200000,"ttl":"30s"}`, `"standing"`},
		{"AdmissionService/Reserve", `{"id":"b","owner":"ann",` + wish + `}`, `"admitted"`},
		{"AdmissionService/Reserve", `{"id":"c","owner":"ann","links":["core"],"kbps":200000,"ttl":"0.5s"}`, `"rejected"`},
		{"AdmissionService/Reserve", `{"id":"a",` + wish + `}`, `"ID_IN_USE"`},
		{"AdmissionService/Extend", `{"id":"b","ttl":"40s"}`, `"admitted"`},
		{"AdmissionService/Modify", `{"id":"b","kbps":500}`, `"admitted"`},
		{"AdmissionService/Get", `{"id":"b"}`, `"reservation"`},
		{"AdmissionService/List", `{}`, `"expiresAt"`},
		{"AdmissionService/Batch", `{"operations":[{"get":{"id":"b"}},{"release":{"id":"b"}},{"get":{"id":"b"}},{"ensure":{"id":"a","sequence":"1",` + wish + `}}]}`, `"NOT_LIVE"`},
		{"AdmissionService/Release", `{"id":"a","sequence":"3"}`, `{}`},
		{"AdmissionService/ListEvents", `{}`, `"KIND_RELEASED"`},
		{"AdmissionService/ListRejections", `{"owner":"ann"}`, `"REASON_LINK_FULL"`},
		{"DirectoryService/GetDirectory", `{}`, `"10.1.0.0/16"`},
		{"StatusService/GetCluster", `{}`, `"core"`},
		{"StatusService/GetLink", `{"id":"core"}`, `"north"`},
		{"StatusService/GetEdge", `{}`, `"north"`},
		{"AdminService/GetPlan", `{}`, `"plan"`},
	} {
		path, part := "/headroom.v1."+call[0], "responses/200"
		response, body := send(t, false, http.MethodPost, c.API("north")+path, call[1], "Content-Type", "application/json", "Authorization", "Bearer "+admin.Token) //nolint:bodyclose // It is closed.
		if response.StatusCode != http.StatusOK {
			part = "responses/default"
		}
		if asked, answered := validate(path, "requestBody", []byte(call[1])), validate(path, part, body); asked != nil || answered != nil || !strings.Contains(string(body), call[2]) {
			t.Errorf("%s %s gave %s, which should have %s\n%v\n%v", call[0], call[1], body, call[2], asked, answered)
		}
	}
	if validate("/headroom.v1.AdmissionService/Ensure", "responses/200", []byte(`{"admitted":{"kbps":"many"}}`)) == nil {
		t.Error("the file allows anything")
	}
}
