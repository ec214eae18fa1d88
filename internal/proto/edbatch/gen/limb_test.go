package main

import (
	"os"
	"regexp"
	"testing"

	"github.com/mmcloughlin/avo/operand"
)

func TestCodeThatCouldOverflowIsRefused(t *testing.T) {
	var memory operand.Mem
	small, large, full := load(memory, tight), load(memory, loose), load(memory, 1<<63)
	for _, cpu = range []target{ifma(), avx2()} {
		for name, emit := range map[string]func(){
			"a product of a product":    func() { cpu.mul(cpu.mul(small, small), small) },
			"a square of a loose value": func() { cpu.square(large) },
			"a factor past 52 bits":     func() { mul52(small, add(small, small)) },
			"a product past 103 bits":   func() { mulDoubles(small, load(memory, max52)) },
			"a factor past 32 bits":     func() { small[0].times32(constant(1)) },
			"a sum past 64 bits":        func() { add(full, full) },
			"a pad past 64 bits":        func() { sub(small, load(memory, 1<<64-1)) },
			"a negative difference":     func() { small[0].minus(large[0], tight) },
			"a product past 64 bits":    func() { large[0].times64(constant(wrap)) },
			"a shift past 64 bits":      func() { large[0].shifted(4) },
			"a multiple that is cut":    func() { cpu.addMultiple(large[0], small[0], wrap) },
			"a store with no carry":     func() { store(cpu.mul(small, small), memory, tight) },
			"a point that is too loose": func() { point{memory}.store(coordX, add(large, small)) },
			"a bucket likewise":         func() { new(buckets).store(coordX, add(large, small)) },
		} {
			t.Run(cpu.name+"/"+name, func(t *testing.T) {
				defer func() {
					_, refused := recover().(refusal)
					if !refused {
						t.Error("it was not refused")
					}
				}()
				emit()
			})
		}
	}
}

// A processor with AVX-512 would run such a mistake without complaint.
func TestTheCodeForAVX2NeedsNothingMore(t *testing.T) {
	source, err := os.ReadFile("../kernel_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	functions := regexp.MustCompile(`// Requires: (.*)\nTEXT ·(\w+AVX2)`).FindAllSubmatch(source, -1)
	if len(functions) == 0 {
		t.Fatal("there is no code for AVX2")
	}
	allowed := regexp.MustCompile(`^AVX, AVX2(, FMA3)?(, MMX\+)?$`)
	for _, f := range functions {
		if !allowed.Match(f[1]) {
			t.Errorf("%s needs %s", f[2], f[1])
		}
	}
}
