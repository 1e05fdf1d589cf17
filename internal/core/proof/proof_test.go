package proof_test

import (
	"fmt"
	"testing"

	"headroom/internal/core/proof"
)

// Tags are stored, so they must not change between releases. Python's hmac module gave this one.
func TestATagIsAnHMACOfTheClaimItsNumbersAndItsData(t *testing.T) {
	var tagger proof.Tagger
	tagger.Tag(proof.Secret{2}, proof.Promised, nil, 1)
	for range 2 {
		if tag := tagger.Tag(proof.Secret{1}, proof.Logged, []byte("frame"), 7, 8); tag != 0x6beeb0215bf9964d {
			t.Fatalf("the tag is %#x", tag)
		}
	}
}

func BenchmarkTag(b *testing.B) {
	for _, size := range []int{0, 2 << 10, 128 << 10} {
		b.Run(fmt.Sprint(size, " bytes"), func(b *testing.B) {
			var tagger proof.Tagger
			data := make([]byte, size)
			b.ReportAllocs()
			for b.Loop() {
				tagger.Tag(proof.Secret{1}, proof.Logged, data, 1, 2)
			}
		})
	}
}
