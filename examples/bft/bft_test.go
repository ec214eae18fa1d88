package main

import (
	"context"
	"crypto/ed25519"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast"
)

func TestEveryValidatorCommitsOneValidChainThroughTheStory(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // so that a hang is a failure
	defer cancel()
	ledgers, err := story(ctx, t.TempDir(), t.Logf)
	if err != nil {
		t.Fatal(err)
	}
	longest := slices.MaxFunc(ledgers, func(a, b *Ledger) int { return a.height() - b.height() })
	for i, l := range ledgers {
		if !reflect.DeepEqual(l.Blocks, longest.Blocks[:len(l.Blocks)]) {
			t.Errorf("validator %d has another chain", i)
		}
	}
	replay, authors := &Ledger{Genesis: longest.Genesis}, map[string]bool{}
	for _, b := range longest.Blocks {
		if b.Parent != replay.tip() || b.Text == "by validator 0" && !slices.Contains(replay.validators(b.Height), longest.Genesis[0]) {
			t.Fatalf("block %+v was committed", b)
		}
		replay, authors[b.Text] = replay.with(b, nil), true
	}
	if len(authors) != 5 || authors["invalid"] {
		t.Errorf("the blocks are %v", authors)
	}

	// The last certificate convinces a node that heard none of its votes, but only while it is whole.
	before := &Ledger{Genesis: longest.Genesis, Blocks: longest.Blocks[:len(longest.Blocks)-1]}
	proof := slices.Clone(longest.Proof[:before.quorum()])
	if !before.commits(proof, longest.tip()) || before.commits(proof, before.tip()) {
		t.Error("the certificate does not commit exactly its block")
	}
	for name, spoil := range map[string]func(*larkcast.Vote){
		"a repeated vote":    func(v *larkcast.Vote) { *v = proof[1] },
		"a forged signature": func(v *larkcast.Vote) { v.Signature = make([]byte, ed25519.SignatureSize) },
	} {
		spoilt := slices.Clone(proof)
		if spoil(&spoilt[0]); before.commits(spoilt, longest.tip()) {
			t.Errorf("a certificate with %s commits", name)
		}
	}
}
