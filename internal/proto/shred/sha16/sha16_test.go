package sha16

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"testing"
)

func randomMessages(count, size int) [][]byte {
	messages := make([][]byte, count)
	for i := range messages {
		messages[i] = make([]byte, size+i)[i:] // at every alignment
		rand.Read(messages[i])
	}
	return messages
}

// TestMain runs everything again without AVX-512, and then with the library alone.
func TestMain(m *testing.M) {
	for _, has := range []*bool{&hasVectors, &hasPairs} {
		if *has && m.Run() != 0 {
			return
		}
		*has = false
	}
	m.Run()
}

func TestResumingTakesEachLaneOnFromItsOwnState(t *testing.T) {
	const before, size = 128, 20<<10 + 64
	var (
		states, want [Lanes]State
		messages     [Lanes][]byte
	)
	for lane := range messages {
		h, message := sha256.New(), randomMessages(1, before+size)[0]
		h.Write(message[:before])
		states[lane], messages[lane] = StateOf(h), message[before:]
		h.Write(messages[lane])
		if want[lane] = StateOf(h); [32]byte(From(want[lane], len(message)).Sum(nil)) != sha256.Sum256(message) {
			t.Fatal("a hash does not go on from its state")
		}
	}
	if Resume(&states, &messages); states != want {
		t.Error("the states differ from the library's")
	}
}

func TestSumsAreTheLibrarys(t *testing.T) {
	t.Log("vectors and pairs:", hasVectors, hasPairs)
	for _, size := range []int{0, 1, 63, 64, 65, 128, 1152, 1 << 14} {
		for count := range 2*Lanes + 3 {
			for odd := -1; odd < count; odd++ {
				messages := randomMessages(count, size)
				if odd >= 0 {
					messages[odd] = append(messages[odd], make([]byte, 64)...)
				}
				sums := make([][sha256.Size]byte, count)
				Sum(sums, messages)
				for i, message := range messages {
					if sums[i] != sha256.Sum256(message) {
						t.Fatalf("message %d of %d with %d bytes is wrong, when number %d is longer", i, count, size, odd)
					}
				}
			}
		}
	}
}

func TestEveryLengthInEveryLane(t *testing.T) {
	for size := range 33 * sha256.BlockSize {
		messages := randomMessages(Lanes, size)
		var sums [Lanes][sha256.Size]byte
		Sum(sums[:], messages)
		for lane, message := range messages {
			if sums[lane] != sha256.Sum256(message) {
				t.Fatalf("a wrong hash for %d bytes in lane %d", size, lane)
			}
		}
	}
}

func BenchmarkSum(b *testing.B) {
	for _, count := range []int{fewest - 1, fewest, Lanes} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			messages, sums := randomMessages(count, 1152), make([][sha256.Size]byte, count)
			b.SetBytes(int64(count * 1152))
			b.ReportAllocs()
			for b.Loop() {
				Sum(sums, messages)
			}
		})
	}
}
