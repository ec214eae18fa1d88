//go:build amd64 && !purego

package edbatch

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"golang.org/x/sys/cpu"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// asm is the kernel for this processor. If it is nil, errNoKernel says why.
var asm, errNoKernel = chooseKernel()

func chooseKernel() (*kernel, error) {
	x := &cpu.X86
	switch {
	// This is the one switch for the whole package, on any processor. It leaves AVX2 to the library.
	case slices.Contains(strings.Split(os.Getenv("GODEBUG"), ","), "cpu.avx512ifma=off"):
		return nil, errors.New("GODEBUG has cpu.avx512ifma=off")
	case x.HasAVX512F && x.HasAVX512VL && x.HasAVX512DQ && x.HasAVX512BW && x.HasAVX512IFMA:
		return ifmaKernel, nil
	case x.HasAVX2 && x.HasFMA:
		return avx2Kernel, nil
	}
	return nil, errors.New("the processor has neither AVX-512 IFMA nor AVX2 with FMA")
}

// Chosen returns the instruction set in use, or why there is none. The first call runs a self-test,
// which takes a few milliseconds at most.
func Chosen() (Choice, error) { return chosen() }

var chosen = sync.OnceValues(func() (Choice, error) {
	if errNoKernel != nil {
		return Choice{}, errNoKernel
	}
	if !selfTest() {
		return Choice{}, fmt.Errorf("the code for %s failed its self-test", asm.name)
	}
	return Choice{Name: asm.name, SmallestBatch: asm.smallestBatch}, nil
})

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
