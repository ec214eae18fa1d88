package main

import (
	"testing"

	asm "github.com/mmcloughlin/avo/build"
)

func TestCodeThatCouldOverflowIsRefused(t *testing.T) {
	begin("test", "memory *byte")
	memory := pointer("memory")
	small, large, full := load(memory, tight), load(memory, loose), load(memory, 1<<63)
	for name, emit := range map[string]func(){
		"a product of a product":    func() { mul(mul(small, small), small) },
		"a product of a sum":        func() { mul(small, add(small, small)) },
		"a square of a loose value": func() { square(large) },
		"a sum past 64 bits":        func() { add(full, full) },
		"a pad past 64 bits":        func() { sub(small, load(memory, 1<<64-1)) },
		"a negative difference":     func() { small[0].minus(large[0], tight) },
		"a negative negation":       func() { large[0].negate(asm.K(), tight) },
		"a multiple past 64 bits":   func() { large[1].scale(wrap) },
		"a multiple past 52 bits":   func() { large[2].addMultiple(small[0], wrap) },
		"a store with no carry":     func() { store(mul(small, small), memory, tight) },
		"a store of a loose sum":    func() { point{memory}.store(coordX, add(large, small)) },
	} {
		t.Run(name, func(t *testing.T) {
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
