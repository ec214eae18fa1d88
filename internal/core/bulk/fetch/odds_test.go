package fetch

import (
	"log/slog"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
)

func TestAHolderThatIsSilentSinceItFailedIsNotCountedOnWhileOthersDeliver(t *testing.T) {
	const now = time.Hour
	f := New(Config{Env: env.New([32]byte{}, now, time.Time{}, slog.New(slog.DiscardHandler), nil)})
	block := &Target{added: now - 5*time.Second, began: now - 5*time.Second, progress: now, answered: now}
	holder := &claim{source: &source{peer: &peer.Peer{Heard: now - 3*time.Second}, delivered: now - 3*time.Second}, struck: now - time.Second}
	if odds := f.odds(block, holder); odds != leastOdds {
		t.Errorf("its odds are %v", odds)
	}
	holder.peer.Heard = now
	if odds := f.odds(block, holder); odds != 1 {
		t.Errorf("once it is heard again, its odds are %v", odds)
	}
}

func TestStrayPushedShredsDoNotVouchForHoldersThatHaveGoneSilent(t *testing.T) {
	const now = time.Hour
	f := New(Config{Env: env.New([32]byte{}, now, time.Time{}, slog.New(slog.DiscardHandler), nil)})
	block := &Target{added: now - 5*time.Second, began: now - 5*time.Second, progress: now}
	holder := &claim{source: &source{peer: &peer.Peer{Heard: now - 3*time.Second}, delivered: now - 3*time.Second}}
	if odds := f.odds(block, holder); odds != leastOdds {
		t.Errorf("its odds are %v, though no request has been answered for seconds", odds)
	}
}
