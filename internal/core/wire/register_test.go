package wire

import "testing"

type secondHello struct{ Hello }

func TestARepeatedMessageKindIsRefused(t *testing.T) {
	defer func() {
		refusal := recover()
		if _, kept := blank[new(Hello).kind()]().(*Hello); refusal == nil || !kept {
			t.Errorf("the refusal is %v, and the first message is kept: %v", refusal, kept)
		}
	}()
	register[secondHello]()
}
