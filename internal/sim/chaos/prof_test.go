package chaos

import "testing"

func BenchmarkSeed(b *testing.B) {
	for seed := range uint64(b.N) {
		Run(seed, nil)
	}
}
