package shred_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/shred"
)

func TestAnIndexProvesOnlyStripesThatReadBack(t *testing.T) {
	for _, size := range []int{1, 1153, 200_000, 1_500_001} {
		body := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(body)
		coded := shred.Encode(body, 3)
		l, index, read := coded.Layout, coded.Index(), 0
		disk := func(p []byte, at int) error {
			read += copy(p, body[at:])
			return nil
		}
		last := l.DataStripes() - 1
		stripes := func() []int { return []int{last, 0, min(1, last), last} }
		excerpt := index.Read(stripes(), disk)
		if read > 3*l.StripeLen*l.ShredSize {
			t.Errorf("size %d: %d bytes were read for three stripes", size, read)
		}
		for _, stripe := range stripes() {
			branch := excerpt.Branch(stripe)
			if !shred.CheckBranch(l, coded.Root(), branch) {
				t.Errorf("size %d: the proof of stripe %d is false", size, stripe)
			}
			for i, end := l.Span(stripe); i < end; i++ {
				if !bytes.Equal(excerpt.Shred(i), l.DataShred(body, i)) {
					t.Errorf("size %d: shred %d differs", size, i)
				}
			}
		}
		if index.Read(stripes(), func([]byte, int) error { return errors.New("gone") }) != nil {
			t.Errorf("size %d: a failed read gave stripes", size)
		}
		if body[size-1]++; index.Read(stripes(), disk) != nil {
			t.Errorf("size %d: a damaged stripe was passed", size)
		}
	}
}
