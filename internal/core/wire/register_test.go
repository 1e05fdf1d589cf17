package wire

import (
	"fmt"
	"strings"
	"testing"
)

type (
	secondHello  struct{ Hello }
	secondBundle struct{ Hello }
)

func (*secondHello) kind() kind  { return new(Hello).kind() }
func (*secondBundle) kind() kind { return bundleKind }

func TestARepeatedMessageKindIsRefused(t *testing.T) {
	for _, registerAgain := range []func(){register[secondHello], register[secondBundle]} {
		func() {
			defer func() {
				if refusal := fmt.Sprint(recover()); !strings.Contains(refusal, "is taken") {
					t.Errorf("the refusal is %s", refusal)
				}
			}()
			registerAgain()
		}()
	}
	if _, kept := blank[new(Hello).kind()]().(*Hello); !kept {
		t.Error("the first message was replaced")
	}
}
