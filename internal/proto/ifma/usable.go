//go:build amd64 && !purego

package ifma

import (
	"bytes"
	"errors"
	"sync"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"golang.org/x/sys/cpu"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

var (
	errProcessor = errors.New("the processor has no AVX-512 IFMA, or it is switched off")
	errSelfTest  = errors.New("the vector code failed its self-test")
)

// Usable returns nil if this package can be used, and otherwise why not. The first call runs a self-test,
// which takes about a millisecond.
func Usable() error { return usable() }

var usable = sync.OnceValue(func() error {
	if !processorFits() {
		return errProcessor
	}
	if !selfTest() {
		return errSelfTest
	}
	return nil
})

func processorFits() bool {
	x := &cpu.X86
	return x.HasAVX512F && x.HasAVX512VL && x.HasAVX512DQ && x.HasAVX512BW && x.HasAVX512IFMA
}

// selfTest guards against a processor, an emulator or an assembler that gets an instruction wrong.
// Every plan must accept good votes in all lanes, and a change to any one vote must be noticed.
func selfTest() bool {
	domain := wire.VoteDomain("self-test")
	var votes []*wire.Vote
	for i := range lanes + 1 {
		key := voi.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, voi.SeedSize))
		v := &wire.Vote{Data: make([]byte, 1+30*i)}
		copy(v.Voter[:], key[voi.SeedSize:])
		copy(v.Sig[:], voi.Sign(key, v.AppendSigned(nil, domain)))
		votes = append(votes, v)
	}
	w := takeWorkspace()
	defer w.release()
	var cache keyCache
	for _, p := range plans {
		if !w.check(&cache, p, domain, votes) {
			return false
		}
	}
	for i, v := range votes {
		v.Time++
		if w.check(&cache, plans[i%len(plans)], domain, votes) {
			return false
		}
		v.Time--
	}
	return true
}
