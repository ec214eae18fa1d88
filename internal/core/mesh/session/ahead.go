package session

import (
	"crypto/sha256"
	"errors"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred/sha16"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

var errOtherKeys = errors.New("the datagram was opened with other keys")

// OpenAhead does the arithmetic of Open for those datagrams that it can, each in its place of room, and hashes their shreds.
// It changes nothing in the Layer, so several goroutines may call it at once, while no other method runs.
// Open still decides on each datagram, and comes to the same end.
func (l *Layer) OpenAhead(batch []wire.Datagram, room []wire.Opened) {
	var (
		shreds [sha16.Lanes][]byte
		of     [sha16.Lanes]*wire.Opened
		n      int
	)
	for i := range batch {
		if l.openAhead(&batch[i], &room[i]) {
			if shreds[n], of[n] = wire.FullShredData(room[i].Plain), &room[i]; shreds[n] != nil {
				n++
			}
		}
		if n == len(shreds) || i == len(batch)-1 {
			var sums [sha16.Lanes][sha256.Size]byte
			sha16.Sum(sums[:n], shreds[:n])
			for j, o := range of[:n] {
				o.Digest = block.Digest(sums[j][:])
			}
			n = 0
		}
	}
}

func (l *Layer) openAhead(d *wire.Datagram, o *wire.Opened) bool {
	h, isData := l.identity.Header(*d)
	k := l.keys[h.Index]
	if !isData || k == nil || !k.window.fresh(h.Counter) {
		return false
	}
	c, ok := k.cipher.(*noiseCipher)
	if !ok {
		return false
	}
	copy(o.Nonce[8:], d.Bytes[prefixSize:])
	plain, err := c.in.Open(o.Room[:0], o.Nonce[:], d.Bytes[headerSize:], d.Bytes[:headerSize])
	if err != nil {
		return false
	}
	o.By, o.Plain, o.Digest, d.Opened = c, plain, block.Digest{}, o
	return true
}

func (c *noiseCipher) unpackOpened(o *wire.Opened) (*wire.Contents, error) {
	if o.By != any(c) {
		return nil, errOtherKeys
	}
	contents, err := c.scratch.parser.Unpack(o.Plain)
	if err == nil && o.Digest != (block.Digest{}) {
		contents.Messages[0].(*wire.Shred).Digest = o.Digest
	}
	return contents, err
}
