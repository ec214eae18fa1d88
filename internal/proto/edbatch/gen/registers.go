package main

import (
	"slices"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// Formulas need more vectors than there are registers, and avo cannot move any to the stack. So vector
// instructions are first recorded, and flush then gives them registers. It knows nothing of arithmetic.
// Its output has no branch on data, so a mistake here fails ../arithmetic_test.go on nearly any input.

// vector is a value that never changes.
type vector struct {
	// It is in register, at home, or both.
	register reg.Physical
	home     *operand.Mem
	// spilled says that home is a slot of the stack, which is free again after the last use.
	spilled bool
	// uses has the places in the recording of the steps that have yet to read it.
	uses []int
}

// stored returns the vector in memory that does not change before the next flush.
func stored(at operand.Mem) *vector { return &vector{home: &at} }

// form is what an instruction allows or demands.
type form int

const (
	// readsMemory means that the first input need not be in a register.
	readsMemory form = 1 << iota
	// commutes means that the first two inputs may change places.
	commutes
	// overwrites means that the last input is also the output, and is written once among the operands.
	overwrites
	// noOutput is for stores.
	noOutput
)

type step struct {
	emit   instruction
	form   form
	inputs []*vector
	output *vector
}

var recording []step

// do records an instruction, and returns its output.
func do(emit instruction, f form, inputs ...*vector) *vector {
	output := new(vector)
	recording = append(recording, step{emit, f, inputs, output})
	return output
}

// with fixes an instruction's first operand, such as an immediate or an address.
func with(first operand.Op, emit instruction) instruction {
	return func(rest ...operand.Op) { emit(append([]operand.Op{first}, rest...)...) }
}

func loadVector(from operand.Mem) *vector { return do(with(from, asm.VMOVUPS), 0) }

func storeVector(v *vector, to operand.Mem) {
	do(func(in ...operand.Op) { asm.VMOVUPS(in[0], to) }, noOutput, v)
}

// flush emits the recorded steps. No vector outlives it.
func flush() {
	for at, s := range recording {
		for _, v := range s.inputs {
			v.uses = append(v.uses, at)
		}
	}
	a := allocator{holders: make([]*vector, cpu.registers)}
	for _, s := range recording {
		a.emit(s)
	}
	recording = nil
}

type allocator struct {
	// holders has the vector in each register, or nil.
	holders   []*vector
	freeSlots []*operand.Mem
}

func (a *allocator) emit(s step) {
	in := s.inputs
	if s.form&commutes != 0 && in[1].register == nil {
		in[0], in[1] = in[1], in[0]
	}
	operands := make([]operand.Op, len(in))
	for i, v := range in {
		require(v.register != nil || v.home != nil, "a vector is used after a flush")
		switch {
		case v.register != nil:
			operands[i] = v.register
		case i == 0 && s.form&readsMemory != 0:
			operands[i] = *v.home
		default:
			a.place(v, in)
			asm.VMOVUPS(*v.home, v.register)
			operands[i] = v.register
		}
	}
	for _, v := range in {
		v.uses = v.uses[1:]
	}

	last := len(in) - 1
	switch {
	case s.form&noOutput != 0:
	case s.form&overwrites == 0:
		a.releaseRegisters(in...)
		a.place(s.output, in)
		operands = append(operands, s.output.register)
	case len(in[last].uses) == 0:
		register := in[last].register
		a.releaseRegisters(in[last])
		a.assign(s.output, register.PhysicalIndex())
	default: // the last input is needed again, so a copy is overwritten
		a.place(s.output, in)
		asm.VMOVUPS(operands[last], s.output.register)
		operands[last] = s.output.register
	}
	s.emit(operands...)
	a.releaseRegisters(in...)
	a.releaseRegisters(s.output)
	// Any sooner, an eviction could overwrite a slot that the instruction has yet to read.
	a.releaseSlots(in...)
}

func (a *allocator) assign(v *vector, index reg.Index) {
	a.holders[index] = v
	v.register = reg.Vector.Lookup(index, cpu.size)
}

// place gives v a register. If none is free, it evicts the vector whose next use is furthest away.
func (a *allocator) place(v *vector, keep []*vector) {
	index := slices.Index(a.holders, nil)
	if index < 0 {
		for i, holder := range a.holders {
			if !slices.Contains(keep, holder) && (index < 0 || holder.uses[0] > a.holders[index].uses[0]) {
				index = i
			}
		}
		a.evict(a.holders[index])
	}
	a.assign(v, reg.Index(index))
}

func (a *allocator) evict(v *vector) {
	if v.home == nil {
		if len(a.freeSlots) == 0 {
			a.freeSlots = append(a.freeSlots, new(local(int(cpu.size.Size()))))
		}
		v.home, v.spilled = a.freeSlots[0], true
		a.freeSlots = a.freeSlots[1:]
		asm.VMOVUPS(v.register, *v.home)
	}
	v.register = nil
}

// releaseRegisters frees the registers of those vectors that have no use left.
func (a *allocator) releaseRegisters(vectors ...*vector) {
	for _, v := range vectors {
		if len(v.uses) == 0 && v.register != nil {
			a.holders[v.register.PhysicalIndex()] = nil
			v.register = nil
		}
	}
}

func (a *allocator) releaseSlots(vectors ...*vector) {
	for _, v := range vectors {
		if len(v.uses) == 0 && v.spilled {
			a.freeSlots = append(a.freeSlots, v.home)
			v.home, v.spilled = nil, false
		}
	}
}
