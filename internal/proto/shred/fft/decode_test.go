package fft

import (
	"bytes"
	crypto "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/reedsolomon"
	"pgregory.net/rapid"
)

// TestMain runs everything with each instruction set that the processor has.
func TestMain(m *testing.M) {
	for ; len(available) > 0; available = available[1:] {
		if m.Run() != 0 {
			return
		}
	}
}

// encode returns random data with the library's parity.
func encode(data, total, size int) [][]byte {
	coder, err := reedsolomon.New(data, total-data, reedsolomon.WithCheetah(reedsolomon.CheetahTowerLCH))
	if err != nil {
		panic(err)
	}
	shreds := reedsolomon.AllocAligned(total, size)
	for _, shred := range shreds[:data] {
		crypto.Read(shred)
	}
	if err := coder.Encode(shreds); err != nil {
		panic(err)
	}
	return shreds
}

// keep returns the given shreds, and room that is full of other bytes for the rest of the data.
func keep(shreds [][]byte, data int, indexes []int) [][]byte {
	kept := make([][]byte, len(shreds))
	for i := range data {
		kept[i] = bytes.Repeat([]byte{0xa5}, len(shreds[0]))[:0]
	}
	for _, i := range indexes {
		kept[i] = slices.Clone(shreds[i])
	}
	return kept
}

// recovers reports whether the given shreds give back the data.
func recovers(shreds [][]byte, data int, indexes []int) bool {
	kept, size := keep(shreds, data, indexes), len(shreds[0])
	return Decode(kept, data, size) && slices.EqualFunc(kept[:data], shreds[:data], sameRoom)
}

// encodes reports whether the data gives the same parity.
func encodes(shreds [][]byte, data int) bool {
	again := slices.Clone(shreds[:data])
	for _, parity := range shreds[data:] {
		again = append(again, make([]byte, len(parity)))
	}
	Encode(again, data)
	return slices.EqualFunc(again, shreds, sameRoom)
}

func sameRoom(got, want []byte) bool { return bytes.Equal(got[:len(want)], want) }

func TestParityIsTheLibrarysAndAnyEnoughShredsGiveTheData(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := rapid.OneOf(rapid.IntRange(fewestShreds, 2100), rapid.SampledFrom([]int{64, 65, 255, 256, 257, 2048})).Draw(t, "data")
		total := rapid.IntRange(2*data+1, 8*data).Draw(t, "total")
		among := rapid.IntRange(data, total).Draw(t, "among")
		from := rapid.IntRange(0, total-among).Draw(t, "from")
		indexes := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)).Perm(among)
		for i := range indexes {
			indexes[i] += from
		}
		shreds := encode(data, total, 2*rowBytes)
		if !encodes(shreds, data) {
			t.Fatal("the parity is wrong")
		}
		if !recovers(shreds, data, indexes[:rapid.IntRange(data, among).Draw(t, "held")]) {
			t.Fatal("the data is wrong")
		}
		if Decode(keep(shreds, data, indexes[:data-1]), data, 2*rowBytes) {
			t.Fatal("one shred too few was enough")
		}
	})
}

func TestTheLargestShapes(t *testing.T) {
	for _, shape := range [][2]int{{14564, 3 * 14564}, {16384, allPositions}, {64, allPositions}, {16385, 3 * 16385}, {21846, allPositions - 1}, {29128, allPositions - 1}} {
		data, total := shape[0], shape[1]
		shreds := encode(data, total, rowBytes)
		if !Suits(data, total, rowBytes) || !encodes(shreds, data) || !recovers(shreds, data, rand.Perm(total)[:data]) {
			t.Errorf("%d of %d shreds are coded wrongly", data, total)
		}
	}
	if Suits(100, 200, rowBytes) || Suits(100, 300, rowBytes/2) {
		t.Error("a shape that the decoder does not know suits it")
	}
}

func BenchmarkDecode(b *testing.B) {
	for _, data := range []int{fewestShreds, 1303, 14564, 29128} {
		b.Run(fmt.Sprint(data), func(b *testing.B) {
			const size = 1152
			kept := keep(encode(data, min(3*data, allPositions-1), size), data, rand.Perm(data * 5 / 4)[:data])
			b.SetBytes(int64(data * size))
			b.ReportAllocs()
			for b.Loop() {
				Decode(kept, data, size)
			}
		})
	}
}
