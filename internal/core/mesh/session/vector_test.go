package session

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestTheDocumentedVector(t *testing.T) {
	key := func(b byte) []byte { return bytes.Repeat([]byte{b}, 32) }
	end := func(seed, static, ephemeral byte, initiator bool) Handshake {
		entropy := bytes.NewReader(slices.Concat(key(static), key(0), key(ephemeral)))
		return Noise().Identity(ed25519.NewKeyFromSeed(key(seed)), prologue("example"), entropy).Handshake(initiator)
	}
	a, b := end(0x11, 0x12, 0x13, true), end(0x21, 0x22, 0x23, false)
	pass := func(from, to Handshake, prefix, payload []byte) []byte {
		packet := must(from.Write(prefix, payload))
		must(to.Read(packet[len(prefix):]))
		return packet
	}
	hello := newPacket(kindHello, 0xa, helloSize)[:helloNoise]
	payload := make([]byte, helloPadding)
	payload[0] = flagPublic
	abilities := (&wire.Abilities{Types: [16]byte{2: 0xff, 3: 0x0f}, Features: 1}).Append(nil)
	packets := [][]byte{
		pass(a, b, hello, payload)[:helloSize-helloPadding+1],
		pass(b, a, binary.BigEndian.AppendUint32(newPacket(kindWelcome, 0xa, 0), 0xb), abilities),
		pass(a, b, newPacket(kindFinish, 0xb, 0), abilities),
		a.Cipher().Seal(Header{Index: 0xb, Counter: 1, Lag: 5}, &wire.Bye{}, nil).Bytes,
	}
	page := strings.Join(strings.Fields(string(must(os.ReadFile("../../../../docs/protocol/sessions.md")))), "")
	for _, packet := range packets {
		if !strings.Contains(page, hex.EncodeToString(packet)) {
			t.Errorf("the page lacks %x", packet)
		}
	}
}
