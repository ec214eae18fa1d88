package diskfaults

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

var private = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func sign(g *larkcast.Guard, seq uint64, version byte) error {
	h := block.Header{Producer: ident.KeyOf(private), Seq: seq, Hash: ident.Hash{version}}
	_, err := g.Sign(nil, h.Signed("net"), crypto.Hash(0))
	return err
}

// signHeaders tells of the guard's creation, and then of the numbers from 1 on.
func signHeaders(dir string) []outcome {
	g, err := larkcast.CreateGuard(filepath.Join(dir, "guard"), private)
	told := []outcome{outcomeOf(err)}
	for seq := uint64(1); err == nil && seq <= 2; seq++ {
		told = append(told, outcomeOf(sign(g, seq, 1)))
		if told[seq] == done && sign(g, seq, 2) == nil {
			return append(told, wrong)
		}
	}
	return told
}

func checkGuard(t *testing.T, dir string, told []outcome) {
	g, err := larkcast.OpenGuard(filepath.Join(dir, "guard"), private)
	if told[0] == done && err != nil || told[0] == refused && !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("opening the guard gives %v", err)
	}
	if err != nil {
		return
	}
	var signed, maybeSigned uint64
	for seq, o := range told {
		if o == done {
			signed = uint64(seq)
		}
		if o != refused {
			maybeSigned = uint64(seq)
		}
	}
	if _, isRefusal := errors.AsType[*larkcast.SignedError](sign(g, signed, 2)); !isRefusal {
		t.Errorf("the guard does not refuse number %d", signed)
	}
	if err := sign(g, maybeSigned+1, 2); err != nil {
		t.Errorf("a signature that was refused has used its number: %v", err)
	}
}
