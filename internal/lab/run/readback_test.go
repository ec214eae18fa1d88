package run

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestReadersWaitForTheFirstButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hash := ident.Hash{1}
		for takes, want := range map[time.Duration]time.Duration{time.Millisecond: time.Millisecond, time.Hour: hashPatience} {
			began := time.Now()
			time.AfterFunc(takes, awaitFirstRead(hash))
			awaitFirstRead(hash)()
			if waited := time.Since(began); waited != want {
				t.Errorf("behind a read of %v, another waited for %v", takes, waited)
			}
			firstReads.Delete(hash)
		}
	})
}
