package main

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/bench/internal/rig"
)

// template is a block, and where its public transactions lie.
type template struct {
	body   []byte
	public []larkcast.Span
}

// load returns the same template in every process.
func load() (t template) {
	random := rand.New(rand.NewPCG(rig.Seed(), 0))
	if *file != "" {
		t.body = rig.Must(os.ReadFile(*file))
		t.public = rig.Must(bitcoinTransactions(t.body))[1:] // nobody has the coinbase
	}
	for *file == "" && len(t.body) < *size {
		tx := larkcast.Span{Offset: len(t.body), Length: 100 + random.IntN(601)}
		for range tx.Length {
			t.body = append(t.body, byte(random.Uint32()))
		}
		t.public = append(t.public, tx)
	}
	t.public = slices.DeleteFunc(t.public, func(larkcast.Span) bool { return random.Float64() < *private })
	return t
}

// block returns a slot's body. The slot's number is added to each transaction's last four bytes, its lock time, so that no pool has it yet.
func (t template) block(slot int) []byte {
	body := slices.Clone(t.body)
	for _, tx := range t.public {
		last := body[tx.Offset+tx.Length-4:]
		binary.LittleEndian.PutUint32(last, binary.LittleEndian.Uint32(last)+uint32(slot))
	}
	return body
}

func (t template) spans(body []byte) []larkcast.Span {
	named := slices.Clone(t.public)
	for i, tx := range named {
		named[i].ID = sha256.Sum256(body[tx.Offset:][:tx.Length])
	}
	return named
}

// bitcoinTransactions finds the transactions in a serialized block (BIP 144).
func bitcoinTransactions(block []byte) (all []larkcast.Span, err error) {
	const header, version, outpoint, sequence, value, lockTime = 80, 4, 36, 4, 8, 4
	c := cursor{block, header}
	c.each(func() {
		start := c.at
		c.at += version
		witnessed, inputs := c.at < len(block) && block[c.at] == 0, 0
		if witnessed {
			c.at += 2
		}
		c.each(func() {
			c.skipText(outpoint, sequence)
			inputs++
		})
		c.each(func() { c.skipText(value, 0) })
		for ; witnessed && inputs > 0; inputs-- {
			c.each(func() { c.skipText(0, 0) })
		}
		c.at += lockTime
		all = append(all, larkcast.Span{Offset: start, Length: c.at - start})
	})
	if c.at != len(block) || len(all) == 0 {
		return nil, errors.New("the file is not a raw Bitcoin block")
	}
	return all, nil
}

// cursor runs past the end of data that is malformed.
type cursor struct {
	data []byte
	at   int
}

func (c *cursor) number(width int) uint64 {
	var padded [8]byte
	copy(padded[:width], c.data[min(c.at, len(c.data)):])
	c.at += width
	return binary.LittleEndian.Uint64(padded[:])
}

func (c *cursor) compactSize() int {
	n := c.number(1)
	if n > 0xfc {
		n = c.number(1 << (n - 0xfc))
	}
	return int(min(n, uint64(len(c.data))))
}

// skipText passes bytes that begin with their length, and fields of fixed sizes around them.
func (c *cursor) skipText(before, after int) {
	c.at += before
	length := c.compactSize()
	c.at += length + after
}

// each calls item for each item of a list.
func (c *cursor) each(item func()) {
	for n := c.compactSize(); n > 0 && c.at <= len(c.data); n-- {
		item()
	}
}
