package wire

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/block"
)

func TestAFullShredHasTheBytesOfTheGeneralCoder(t *testing.T) {
	m := &Shred{Block: 0x0102030405060708, Index: 0x090a, Data: bytes.Repeat([]byte{1, 2, 3}, block.MaxShred/3)}
	general := coder{direction: writing, buf: []byte{byte(TypeShred)}}
	m.code(&general)
	if !bytes.Equal(Append(nil, m), general.buf) || Size(m) != len(general.buf) {
		t.Fatal("the encodings differ")
	}
	if read, err := new(Parser).Parse(general.buf); err != nil || !reflect.DeepEqual(read, m) {
		t.Fatalf("read %v, %v", read, err)
	}
	general.buf[fullShredHead-1]-- // a shorter shred, and then fields of a later release
	if new(Shred).readFull(general.buf) {
		t.Fatal("a shorter shred was read as a full one")
	}
}
