package fetch_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/spread"
	"github.com/larkcast/larkcast/internal/suite"
)

func corrupt(_ int, data []byte) []byte { return bytes.Repeat([]byte{1}, len(data)) }

// allBut returns a push that has brought and proven all of the body but its first chunks.
func (r *rig) allBut(missing int) spread.Collection {
	shreds := slices.Clone(suite.Real().Encode(r.body, 1).Shreds)
	clear(shreds[:missing])
	return spread.Collection{Shreds: shreds, Proven: shreds}
}

func TestProvenShredsOutlastAWrongHash(t *testing.T) {
	r := newRig(0, false, corrupt, honest)
	r.fetch(t, r.allBut(100))
	if r.outcome != "fetched" || r.asked > 300 || !r.peers[0].Shunned(r.env.Now()) || r.peers[1].Shunned(r.env.Now()) {
		t.Errorf("%s after asking for %d chunks", r.outcome, r.asked)
	}
}

func TestAChunkThatContradictsItsProofSpoilsNothing(t *testing.T) {
	r := newRig(0, false, corrupt, honest)
	r.fetch(t, spread.Collection{Contradicts: func(index int, data []byte) bool {
		return index%16 == 15 && !bytes.Equal(data, r.target.Header.Layout().DataShred(r.body, index))
	}})
	if wrong := r.env.Counts()["drop_fetched_block_wrong"]; r.outcome != "fetched" || wrong > 0 || !r.peers[0].Shunned(r.env.Now()) {
		t.Errorf("%s after %d wrong hashes", r.outcome, wrong)
	}
}

func TestAProducersFalseProofsNeitherKeepItsBlockOutNorFrameAHolder(t *testing.T) {
	for name, falsify := range map[string]func(*spread.Collection){
		"of shreds that came":    func(c *spread.Collection) { c.Shreds[500] = make([]byte, block.MaxShred) },
		"of shreds that did not": func(c *spread.Collection) { c.Contradicts = func(int, []byte) bool { return true } },
	} {
		for _, holders := range [][]holder{{honest}, {honest, honest, honest, honest}} {
			r := newRig(0, false, holders...)
			pushed := r.allBut(100)
			falsify(&pushed)
			if r.fetch(t, pushed); r.outcome != "fetched" || r.env.Counts()["drop_chunk_forged"] > 0 {
				t.Errorf("%s, with %d holders: %s, %v", name, len(holders), r.outcome, r.env.Counts())
			}
		}
	}
}

func TestAShunnedProducerIsAskedForItsOwnBlockAtOnce(t *testing.T) {
	took := func(shunned bool) int64 {
		r := newRig(0, false, honest)
		if r.target.Header.Producer = r.peers[0].Key; shunned {
			r.peers[0].Forged(r.env.Now())
		}
		return r.fetch(t, spread.Collection{}).took().Milliseconds()
	}
	if shunned, trusted := took(true), took(false); shunned != trusted {
		t.Errorf("%d ms of virtual time, against %d ms", shunned, trusted)
	}
}

func TestAfterAWrongHashTheChunksOfHonestPeersAreNotFetchedAgain(t *testing.T) {
	r := newRig(time.Minute, false, honest, honest, corrupt, honest, honest, honest).fetch(t, spread.Collection{})
	if r.outcome != "fetched" || r.asked > 600+300 || !r.peers[2].Shunned(r.env.Now()) {
		t.Errorf("%s after asking for %d chunks", r.outcome, r.asked)
	}
}
